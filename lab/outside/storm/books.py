"""Clients who open numbered addresses, and who read addresses, statements, searches, descriptors and verdicts while nodes fail."""

import asyncio
import random
from collections.abc import Sequence

from clients import uuid7
from devnet import now_ms

from .cluster import Cluster
from .load import ANY_FEE, Clients, is_lasting


class Books:
    def __init__(self, net: Cluster, clients: Clients, seed: int) -> None:
        self.net, self.clients, self.rng = net, clients, random.Random(f"{seed} books")
        self.sent: list[dict] = []

    async def get(self, path: str, gateways: Sequence[str] = ()) -> dict:
        gateway = self.rng.choice(gateways or list(self.net.gateways))
        return {"gateway": gateway, **await self.net.fetch(self.net.gateways[gateway] + path)}

    async def post(self, request: dict, gateway: str) -> dict:
        answer = await self.net.fetch(self.net.gateways[gateway] + "/v1/addresses", request)
        if answer["status"] == 200:
            self.clients.last_number = max(self.clients.last_number, answer["body"]["sequence"])
        return self.net.record("opened", request=request, gateway=gateway, **answer)

    async def insist(self, request: dict) -> None:
        for _ in range(60):
            if is_lasting(row := await self.post(request, self.rng.choice(list(self.net.gateways)))):
                return await self.read_address(row["body"].get("sequence", 1))
            await asyncio.sleep(1)

    async def open_addresses(self) -> None:
        clients, federation = self.clients, self.net.manifest["federation_id"]
        while True:
            owner = self.rng.choice(clients.fresh + clients.poor).key
            payer, script = self.rng.choice(clients.rich), bytes.fromhex("6a234c4c02" + owner)
            self.sent.append(payer.sign(federation, uuid7(self.rng, now_ms()), owner, script, 0, ANY_FEE))
            for _ in range(2):
                clients.spawn(self.insist(self.sent[-1]))
            await asyncio.sleep(self.rng.expovariate(0.5))

    async def read_address(self, number: int) -> None:
        self.net.record("address", number=number, **await self.get(f"/v1/addresses/{number}"))

    async def read_statement(self, account: str, gateways: Sequence[str] = ()) -> None:
        """Each page comes from any of the gateways."""
        pages: list[dict] = []
        while not pages or pages[-1]["body"]["items"]:
            after = pages[-1]["body"]["next"] if pages else ""
            page = await self.get(f"/v1/accounts/{account}/statement?limit=29&after={after}", gateways)
            if page["status"] != 200:
                self.net.record("no_statement", **page)
                break
            pages.append(page)
        self.net.record("lines", account=account, pages=pages, final=bool(gateways))

    async def read(self) -> None:
        while True:
            await asyncio.sleep(1)
            await self.read_address(self.rng.randint(1, self.clients.last_number + 2))
            await self.read_statement(self.rng.choice(self.clients.accounts).key)
            self.net.record("descriptors", **await self.get("/v1/descriptors"))
            recent = [each for each in self.clients.events[-2000:] if each["type"] in ("deposit_credited", "deposit_held")]
            if numbered := [each["deposit"] for each in recent if each["deposit"].get("number")]:
                txid = self.rng.choice(numbered)["outpoint"][:64]
                self.net.record("search", txid=txid, **await self.get(f"/v1/search?q={txid}"))

    async def read_verdict(self, gateway: str) -> None:
        row = await self.net.fetch(self.net.gateways[gateway] + "/v1/overview")
        if row["status"] == 200:
            shown = {key: row["body"][key] for key in ("position", "caught_up", "health", "alarms")}
            self.net.record("verdict", gateway=gateway, sent=row["sent"], received=row["received"], **shown)
        elif row["status"]:
            self.net.record("no_verdict", gateway=gateway, **row)

    async def read_verdicts(self, gateway: str) -> None:
        while True:
            await asyncio.sleep(0.5)
            await self.read_verdict(gateway)

    async def ask_again(self, gateways: Sequence[str]) -> None:
        for request in self.sent:
            await asyncio.gather(*(self.post(request, gateway) for gateway in gateways))
        for account in self.clients.accounts:
            await self.read_statement(account.key, ["g1", "g2"])
