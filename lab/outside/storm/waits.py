"""Whom starting replicas say they wait for, and what their operators do about a replica that will not be back."""

import asyncio
import re
from typing import Any

from devnet import now_ms, poll, until

HOLD_MS = 10_000  # A wait must be seen to last longer than this, or a timeout could pass for the waiver's effect.


class Waits:
    def __init__(self, play: Any) -> None:
        self.play, self.net = play, play.net

    async def awaited_by(self, replica: str) -> list[str]:
        """Also records the wait."""
        row = await self.net.fetch(self.net.metrics_url(replica) + "/readyz", timeout_s=1)
        if not (found := re.search(r"It waits for (.*?):", row["body"] or "")):
            return []
        nodes = sorted(name.removeprefix("signer ").split()[0] for name in found[1].split(", "))
        self.net.record("awaited", node=replica, nodes=nodes, sent=row["sent"], at=row["received"])
        return nodes

    def waive(self, replica: str, missing: str) -> None:
        self.net.record("waiver", node=replica, nodes=[missing], at=now_ms())
        (self.net.data(replica) / "bulletin" / "vote-without-witnesses").write_text(missing)

    async def demand_and_waive(self, missing: str) -> dict[str, float]:
        """Every other replica must wait for this one, and for no other node. Gives when all had named it, and when it was waived."""
        others = [name for name in self.play.replicas if name != missing]

        async def all_wait() -> bool:
            return all(names == [missing] for names in await asyncio.gather(*map(self.awaited_by, others)))

        await until(f"the other replicas to wait for {missing}", all_wait, 60)
        named = now_ms()
        await asyncio.sleep(HOLD_MS / 1000 + 0.1)
        await poll(all_wait, 10)  # If one has given up, the record shows it.
        waived = now_ms()
        for name in others:
            self.waive(name, missing)
        return {"named": named, "waived": waived}

    async def watch(self) -> None:
        """It waives nobody: a lost provider leaves t signers running, and other nodes return with their blocks."""
        while True:
            await asyncio.gather(asyncio.sleep(0.5), *map(self.awaited_by, self.play.replicas))
