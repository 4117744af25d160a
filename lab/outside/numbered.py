"""Numbered deposit addresses, as docs/api.md derives them, and depositors who open and pay them."""

import asyncio
import itertools
import random
from typing import Any

from bitcoin import taproot_script
from clients import uuid7
from coincurve import PublicKey
from devnet import now_ms, until

ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
# A devnet watches this many numbers from the first opening on. The last is never opened.
WATCHED = 256
PROVEN = 3


def script_at(group_key: str, number: int) -> bytes:
    """The output with the key K + n·G, where K has an even y."""
    key = PublicKey(bytes.fromhex("02" + group_key)).add((number % ORDER).to_bytes(32))
    return taproot_script(key.format()[1:])


class Openers:
    def __init__(self, net: Any, clients: Any, miner: Any, seed: int) -> None:
        self.net, self.clients, self.miner = net, clients, miner
        self.rng = random.Random(f"{seed} addresses")
        self.sent: list[dict] = []
        self.opened: dict[int, dict] = {}

    async def run(self) -> None:
        clients, federation = self.clients, self.net.manifest["federation_id"]
        for _ in range(WATCHED - 1):
            rng = random.Random(self.rng.random())
            payer, owner = rng.choice(clients.rich), rng.choice(clients.rich).key
            script = bytes.fromhex("6a234c4c02" + owner)
            request = payer.sign(federation, uuid7(rng, now_ms()), owner, script, 0, clients.max_fee(rng))
            self.net.record("opening", script=script.hex(), **request)
            self.sent.append(request)
            clients.pending.append(asyncio.create_task(self.open_and_pay(request, rng)))
            await asyncio.sleep(0.7)

    async def post(self, request: dict, gateway: int, final: bool = False) -> dict | None:
        answer = await self.net.fetch(self.net.gateways[gateway] + "/v1/addresses", request)
        if answer["status"] in (0, 503):
            return None
        return self.net.record("opened", id=request["id"], gateway=gateway, final=final, **answer)

    async def open_and_pay(self, request: dict, rng: random.Random) -> None:
        """One transaction pays the new address at once, an older one under any key, and one odd case."""
        while not (answer := await self.post(request, rng.randrange(len(self.net.gateways)))):
            await asyncio.sleep(rng.uniform(0.2, 1))
        if answer["status"] != 200:
            return
        new, epochs = answer["body"]["sequence"], self.clients.epochs
        self.opened[new] = request

        def coin(number: int, epoch: dict = epochs[-1], low: int = 30_000, high: int = 200_000) -> dict:
            return {"script": script_at(epoch["group_key"], number).hex(), "amount": rng.randint(low, high)}

        odd = [coin(WATCHED), coin(-new), coin(new, low=330, high=29_999), self.miner.memo(b"\0")]
        outputs = [coin(new), coin(rng.choice(list(self.opened)), rng.choice(epochs)), odd[new % len(odd)]]
        async with self.miner.lock:
            if self.miner.depositing:
                await self.net.rpc("sim_pay", outputs, True)

    async def read(self, path: str, gateway: int) -> dict:
        async def body() -> dict | None:
            answer = await self.net.fetch(self.net.gateways[gateway % len(self.net.gateways)] + path)
            return answer["body"] if answer["status"] == 200 else None

        return await until(path, body)

    async def pages(self, path: str, gateway: int) -> list[dict]:
        """Each page is from another gateway."""
        pages: list[dict] = []
        for turn in itertools.count(gateway):
            pages.append(await self.read(f"{path}limit=20&after={pages[-1]['next'] if pages else ''}", turn))
            if not pages[-1]["items"]:
                break
        return pages

    async def question(self, gateway: int) -> None:
        """Runs once all has settled."""
        for request in self.sent:
            await until("an answer", lambda request=request: self.post(request, gateway, final=True))
        for account in (each.key for each in self.clients.accounts):
            statement = await self.pages(f"/v1/accounts/{account}/statement?", gateway)
            self.net.record("statement", account=account, pages=statement)
            self.net.record("addresses", account=account, pages=await self.pages(f"/v1/addresses?account={account}&", gateway))
        for request in list(self.opened.values())[:PROVEN]:
            proof = await self.read("/v1/proof/{account}/{id}".format(**request), gateway)
            self.net.record("opening_proof", id=request["id"], proof=proof["proof"])
        self.net.record("descriptors", **await self.read("/v1/descriptors", gateway))
