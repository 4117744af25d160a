"""Depositors who withdraw and read, honestly and otherwise. Every exchange goes into the record."""

import asyncio
import contextlib
import os
import random
import uuid

from coincurve import PrivateKey

import bulletin
from bitcoin import random_destination, segwit_address, tagged, taproot_script
from devnet import now_ms
from terms import signed_part

# How often each kind of request is sent. `Clients.requests` says what they are.
KINDS = {"plain": 50, "duplicate": 12, "conflict": 6, "twins": 3, "racing": 4, "newcomer": 6, "least": 2}
KINDS |= {"expiring": 4, "expired": 2, "future": 1, "dust": 1, "overdraft": 1, "to_federation": 1}
KINDS |= {"forged": 1, "altered": 1, "other_federation": 1, "other_network": 1, "stranger": 1}


class Account:
    def __init__(self, rng):
        self.secret = PrivateKey(rng.randbytes(32))
        self.key = self.secret.public_key.format()[1:].hex()

    def sign(self, federation, id, address, script, amount, max_fee=None, priority_fee=0):
        request = {"account": self.key, "id": str(id), "address": address, "amount": amount}
        request |= {} if max_fee is None else {"max_fee": max_fee}
        request |= {"terms": {"priority_fee": priority_fee}} if priority_fee else {}
        tag, part = signed_part(request)
        message = tagged(tag, bytes.fromhex(federation + self.key) + id.bytes + part + script)
        return request | {"signature": self.secret.sign_schnorr(message).hex()}


def uuid7(rng, time_ms):
    return uuid.UUID(int=int(time_ms) << 80 | 7 << 76 | rng.getrandbits(12) << 64 | 2 << 62 | rng.getrandbits(62))


def path_for(request):
    return "/v1/transfers" if request["address"].startswith("ll1") else "/v1/withdrawals"


def path_of(request):
    return "{}/{account}/{id}".format(path_for(request), **request)


async def ask_head(replica, namespace, patience_s):
    """A replica's answer, and the row for it. `replica` is as in the genesis file."""
    challenge, sent = os.urandom(16), now_ms()
    async with asyncio.timeout(patience_s):
        answers, requests = await asyncio.open_connection(*replica["client_address"].split(":"))
        with contextlib.closing(requests):
            requests.write(bulletin.ask_head(namespace, challenge))
            frame = await answers.readexactly(int.from_bytes(await answers.readexactly(4)))
    asked = {"node": replica["name"], "key": replica["key"], "namespace": namespace.hex(), "challenge": challenge.hex()}
    return frame, asked | {"hex": frame.hex(), "sent": sent, "received": now_ms()}


class Clients:
    kinds = KINDS
    is_first_volume_kept = True

    def __init__(self, net, seed, lifetime_s):
        self.net, self.lifetime_ms = net, lifetime_s * 1000
        self.rng, self.routes = random.Random(f"{seed} load"), random.Random(f"{seed} routes")
        self.rich, self.poor, self.newcomers = ([Account(self.rng) for _ in range(n)] for n in (40, 5, 10))
        self.giant = Account(random.Random(f"{seed} giant"))
        self.accounts = [*self.rich, *self.poor, *self.newcomers, self.giant]
        self.funded = set()  # Accounts that some gateway has shown with money.
        self.epochs = []  # The longest list that any gateway has shown.
        self.sent, self.pending = [], []

    def max_fee(self, rng):
        """None is needed while fees are flat."""

    def offer(self, rng):
        """A request's `max_fee` and `priority_fee`."""
        return self.max_fee(rng), 0

    def requests(self, kind, rng):
        """The `(request, script)` pairs that are sent together."""
        account, age_ms, federation = rng.choice(self.rich), 0, self.net.manifest["federation_id"]
        address, script, least = random_destination(rng)
        amount = 600 + min(int(rng.lognormvariate(11, 1.8)), 20_000_000)
        match kind:
            case "racing":  # Three at once, of which the account can soon pay fewer.
                account, amount = rng.choice(self.poor), rng.randrange(20_000, 90_000)
            case "newcomer":  # No opening balance: it lives on its deposits.
                account = rng.choice([each for each in self.newcomers if each.key in self.funded] or self.rich)
            case "least" | "dust":
                amount = least - (kind == "dust")
            case "overdraft":
                amount = 10**15
            case "expiring":
                age_ms = self.lifetime_ms - rng.randrange(300)
            case "expired":
                age_ms = self.lifetime_ms + 15_000
            case "future":
                age_ms = -5_000
            case "to_federation":
                epoch = rng.choice(self.epochs)
                address, script = epoch["address"], taproot_script(bytes.fromhex(epoch["group_key"]))
            case "other_federation":
                federation = rng.randbytes(32).hex()
            case "other_network":
                address, script = segwit_address(1, bytes(32), "bc"), taproot_script(bytes(32))
            case "stranger":
                account = Account(rng)
        ids = [uuid7(rng, now_ms() - age_ms) for _ in range({"twins": 2, "racing": 3}.get(kind, 1))]
        offer = self.offer(rng)
        requests = [account.sign(federation, id, address, script, amount, *offer) for id in ids]
        match kind:
            case "conflict":
                requests.append(account.sign(federation, ids[0], address, script, amount + 1, *offer))
            case "forged":
                requests[0]["account"] = rng.choice([each for each in self.rich if each is not account]).key
            case "altered":
                requests[0]["amount"] += 1
        return [(request, script) for request in requests]

    async def post(self, number, gateway, final=False):
        answer = await self.net.fetch(self.net.gateways[gateway] + path_for(self.sent[number]), self.sent[number])
        return self.net.record("answer", request=number, gateway=gateway, final=final, **answer)

    async def get(self, path, gateway, final=False):
        answer = await self.net.fetch(self.net.gateways[gateway] + path)
        return self.net.record("read", path=path, gateway=gateway, final=final, **answer)

    async def insist(self, number, gateway):
        """Sends the same request, to one gateway after another, until it is decided."""
        while (await self.post(number, gateway))["status"] in (0, 503):
            gateway = (gateway + 1) % len(self.net.gateways)
            await asyncio.sleep(self.routes.uniform(0.2, 1))

    async def withdraw(self, rate):
        """Open loop: no request waits for another's answer."""
        due = now_ms()
        while True:
            due += self.rng.expovariate(rate) * 1000
            await asyncio.sleep((due - now_ms()) / 1000)
            rng = random.Random(self.rng.random())
            (kind,) = rng.choices(list(self.kinds), self.kinds.values())
            for request, script in self.requests(kind, rng):
                self.send(kind, request, script)

    def send(self, kind, request, script):
        number, gateways = len(self.sent), len(self.net.gateways)
        self.sent.append(request)
        self.net.record("request", intent=kind, script=script.hex(), **request)
        for gateway in range(gateways) if kind == "duplicate" else [number % gateways]:
            self.pending.append(asyncio.create_task(self.insist(number, gateway)))

    async def read(self, gateway):
        while True:
            await self.learn_epochs(gateway)
            account = self.routes.choice(self.routes.choice([self.accounts, self.newcomers])).key
            answer = await self.get(f"/v1/accounts/{account}", gateway)
            if answer["status"] == 200 and answer["body"]["balance"]:
                self.funded.add(account)
            await self.get(self.routes.choice(["/v1/status", "/v1/reserves"]), gateway)
            for request in self.routes.choices(self.sent[-150:], k=3) if self.sent else []:
                await self.get(path_of(request), gateway)
            await asyncio.sleep(0.15)

    async def ask_who_may_leave(self, gateway):
        while True:
            await self.get("/v1/members", gateway)
            await asyncio.sleep(0.5)

    async def ask_for_heads(self, replica):
        """A replica that is down or paused gives no answer, and that is all."""
        while True:
            namespace = self.net.namespaces[-1]
            with contextlib.suppress(OSError, EOFError):
                frame, row = await ask_head(replica, namespace, 5)
                is_held = self.is_first_volume_kept and self.net.namespaces[0] == namespace
                if is_held or frame[0] != 0x85:  # It may yet lack a later volume.
                    self.net.record("head", **row)
            await asyncio.sleep(0.2)

    async def learn_epochs(self, gateway):
        answer = await self.get("/v1/epochs", gateway)
        if answer["status"] == 200 and len(answer["body"]["items"]) >= len(self.epochs):
            self.epochs = answer["body"]["items"]
        return self.epochs
