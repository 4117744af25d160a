"""Whom starting replicas say they wait for, and what their operators do about nodes that will not be back."""

import asyncio
import re
from typing import Any

from devnet import now_ms, until


class Waits:
    def __init__(self, play: Any) -> None:
        self.play, self.net = play, play.net
        self.given_up: set[str] = set()

    async def awaited_by(self, replica: str) -> set[str]:
        """As `/readyz` spells them."""
        words = (await self.net.fetch(self.net.metrics_url(replica) + "/readyz", timeout_s=1))["body"] or ""
        return set(found[1].split(", ")) if (found := re.search(r"It waits for (.*?):", words)) else set()

    def waive(self, replica: str, names: set[str]) -> None:
        if (folder := self.net.data(replica) / "bulletin").exists():  # A fault may just have wiped it.
            (folder / "vote-without-witnesses").write_text("\n".join(names))

    async def demand_and_waive(self, missing: str) -> None:
        """Every other replica must wait for this one, and for no other node."""
        others = [name for name in self.play.replicas if name != missing]

        async def all_wait() -> bool:
            return all(names == {missing} for names in await asyncio.gather(*map(self.awaited_by, others)))

        await until(f"the other replicas to wait for {missing}", all_wait, 60)
        for name in others:
            self.waive(name, {missing})

    async def watch(self) -> None:
        """Records each wait. Only nodes that have been given up are waived, since the others return with their blocks."""

        async def look(replica: str) -> None:
            if nodes := {name: name.removeprefix("signer ").split()[0] for name in await self.awaited_by(replica)}:
                self.net.record("awaited", node=replica, nodes=sorted(nodes.values()), at=now_ms())
            if lost := {name for name, node in nodes.items() if node in self.given_up}:
                self.waive(replica, lost)

        while True:
            await asyncio.gather(asyncio.sleep(0.5), *map(look, self.play.replicas))
