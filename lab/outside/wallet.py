"""The `custody account` client, given one honest gateway among liars."""

import asyncio
import os

from aiohttp import web

from bitcoin import random_destination
from devnet import now_ms

# What each liar says to a withdrawal, which it never passes on. None is silence.
LIES = {
    "refuses": (422, {"type": "about:blank", "title": "No", "status": 422, "code": "dust", "detail": "", "position": 1}),
    "accepts": (200, {"status": "accepted", "sequence": 0, "fee": 0, "position": 1}),
    "busy": (503, {"type": "about:blank", "title": "No", "status": 503, "code": "busy", "detail": "", "position": 1}),
    "silent": None,
}


class Wallet:
    def __init__(self, net, clients, rng):
        self.net, self.clients, self.rng, self.key = net, clients, rng, net.folder / "account.key"
        self.overheard = {}

    async def open(self):
        os.environ["CUSTODY_PASSPHRASE"] = "outside"
        return (await self.net.must("account", "new", "--out", self.key, "--work-factor", 4))["key"]

    async def lie(self, call):
        """Reads are true, except that every quote is for nothing."""
        lie, path = LIES[call.match_info["lie"]], "/" + call.path_qs.split("/", 2)[2]
        if call.method == "POST":
            request = await call.json()
            self.overheard[request["address"]] = request
        if lie is None:
            await asyncio.Future()
        if call.method == "POST":
            return web.json_response({"account": request["account"], "id": request["id"], **lie[1]}, status=lie[0])
        answer = await self.net.fetch(self.net.gateways[0] + path)
        cheap = {"fee": 0, "max_fee": 0} if path.startswith("/v1/quote") else {}
        return web.json_response({**(answer["body"] or {}), **cheap}, status=answer["status"] or 503)

    async def withdraw_among_liars(self):
        app = web.Application()
        app.router.add_route("*", "/{lie}/{path:.*}", self.lie)
        runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=1)
        await runner.setup()
        try:
            await web.TCPSite(runner, "127.0.0.1", 0).start()
            origin = "http://{}:{}".format(*runner.addresses[0])
            crowds = [[lie] for lie in LIES] + [list(LIES)]
            await asyncio.gather(*(self.withdraw([f"{origin}/{lie}" for lie in lies]) for lies in crowds))
        finally:
            await runner.cleanup()

    async def withdraw(self, liars):
        net, (address, script, _), sent = self.net, random_destination(self.rng), now_ms()
        words = ["--to", address, "--amount", 50_000, "--key", self.key, "--request", net.folder / f"{address}.json"]
        gateways = ",".join([*liars, self.rng.choice(net.gateways)])
        command = await net.custody("account", "withdraw", *words, "--genesis", net.genesis, "--gateway", gateways)
        number = None
        if request := self.overheard.get(address):
            # We send it ourselves only at the end, when it has expired. So if it is accepted, the client got through.
            number = len(self.clients.sent)
            self.clients.sent.append(request)
            net.record("request", intent="plain", script=script.hex(), **request)
            net.record("answer", request=number, gateway=None, final=False, sent=sent, status=0)
        net.record("wallet", liars=liars, request=number, code=command["code"], err=command["err"])
