"""A thief has an account's spender and one approver, while nodes fail during a handover. `promises/policies.py` judges it."""

import argparse
import asyncio
import contextlib
import copy
import itertools
import random
import tomllib
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bitcoin import random_destination, tagged
from coincurve import PrivateKey
from devnet import Devnet, now_ms, recording, until
from promises import policies
from terms import encode

LIMIT, DELAY_S, FEE, MAX_FEE, BALANCE, ORDERS = 2_000_000, 5, 1_000, 9_000, 100_000_000, 60
Rows = dict[str, list[Any]]


def public(key: PrivateKey) -> str:
    return str(key.public_key_xonly.format().hex())


class Robbery:
    def __init__(self, options: argparse.Namespace, net: Devnet) -> None:
        self.options, self.net, self.rng = options, net, random.Random(options.seed)
        keys = [PrivateKey(self.rng.randbytes(32)) for _ in range(8)]
        self.own, self.stolen, self.fresh, self.accomplice, *self.approvers = keys

    def policy(self, spender: PrivateKey, approvers: list[PrivateKey], limit: int) -> Any:
        keys = {"spender": public(spender), "approvers": [public(key) for key in approvers]}
        return {"policy": keys | {"quorum": 2, "delay_s": DELAY_S, "daily_limit": limit}}

    async def ask(self, role: str, signers: list[PrivateKey], amount: int = 0, path: str = "withdrawals", **terms: Any) -> Any:
        """Sends a new request to every gateway, until each has a last word on it."""
        address, script, _ = random_destination(self.rng)
        if "control" in terms:
            path, address, script = "controls", "", b""
        elif path == "transfers":
            address, script = public(self.accomplice), bytes.fromhex("6a234c4c01" + public(self.accomplice))
        sent, account = now_ms(), public(self.own)
        # The change is dated early, so that only the delay holds it back.
        terms["signers"] = [public(key) for key in signers]
        ending = self.rng.getrandbits(14) << 48 | int(terms["signers"][0][:12], 16)
        id = uuid.UUID(int=int(sent) << 80 | 7 << 76 | self.rng.getrandbits(12) << 64 | 2 << 62 | ending)
        signed = bytes.fromhex(self.net.manifest["federation_id"] + account) + id.bytes + amount.to_bytes(8)
        message = tagged("ledgerline/withdrawal/v3", signed + MAX_FEE.to_bytes(8) + encode(terms) + script)
        first, *others = [key.sign_schnorr(message).hex() for key in signers]
        body = {"account": account, "id": str(id), "address": address, "amount": amount, "max_fee": MAX_FEE, "terms": terms}
        body |= {"signature": first, "cosignatures": dict(zip(terms["signers"][1:], others, strict=True))}

        async def last_word(gateway: str) -> Any:
            answer = await self.net.fetch(f"{gateway}/v1/{path}", body)
            return answer["status"] not in (0, 503) and answer["body"]

        answers = await asyncio.gather(*(until(role, lambda it=it: last_word(it)) for it in self.net.gateways))
        answers.sort(key=lambda it: it["status"] != "accepted")
        exchange = {"body": body, "script": script.hex(), "sent": sent, "received": now_ms(), "answers": answers}
        exchange["message"] = message.hex()
        return self.net.record("asked", role=role, path=path, **exchange)

    async def get(self, path: str, test: Callable[[Any], object] = bool) -> Any:
        async def probe() -> Any:
            answer = await self.net.fetch(f"{self.rng.choice(self.net.gateways)}/v1/{path}")
            return answer["status"] == 200 and answer["body"].get("caught_up", True) and test(answer["body"]) and answer["body"]

        return await until(path, probe)

    async def steal(self, stop: asyncio.Event) -> None:
        both = [self.stolen, self.approvers[0]]
        tries = [
            lambda: self.ask("thief", [self.stolen], self.rng.randrange(1_000, 200_000)),
            lambda: self.ask("thief", [self.stolen], self.rng.randrange(1_000, 200_000), "transfers"),
            lambda: self.ask("thief", both, 10 * LIMIT, approved=True),
            lambda: self.ask("thief", both, control=self.policy(self.stolen, both, 100 * LIMIT)),
            lambda: self.ask("thief", both, control={"close_orders": {"first": 0, "last": 2**40}}),
            lambda: self.ask("thief", [self.own], 5_000),
        ]
        async with asyncio.TaskGroup() as tasks:
            while not stop.is_set():
                tasks.create_task(self.rng.choice(tries)())
                await asyncio.sleep(self.rng.expovariate(self.options.rate))

    async def pay_orders(self, spender: PrivateKey, count: int) -> None:
        """Each twice at once, as two copies of a bridge would."""
        twice = itertools.chain(range(count), range(count))
        await asyncio.gather(*(self.ask("owner", [spender], 10_000, order=it, includes_fee=True) for it in twice))

    async def break_nodes(self, stop: asyncio.Event) -> None:
        """One at a time, and in half of the cases with its disk."""
        for role in itertools.cycle(["gateway", "signer", "bulletin"]):
            name, is_wiped = self.rng.choice(self.net.names(role)), self.rng.random() < 0.5
            await self.net.end(name)
            if is_wiped:
                self.net.wipe(name)
            await asyncio.sleep(self.rng.uniform(0, 2))
            self.net.start(name)
            self.net.record("fault", node=name, wiped=is_wiped)
            await until(f"{name} to be ready", lambda name=name: self.net.are_ready([name]))
            if stop.is_set():
                return

    async def deposit(self, amount: int) -> None:
        coin = {"script": "5120" + (await self.get("epochs"))["items"][-1]["group_key"], "amount": amount}
        txid = (await self.net.rpc("sim_pay", [coin, {"script": "6a234c4c01" + public(self.own), "amount": 0}], True))["txid"]
        answer = await self.get(f"proof/deposits/{txid}/0")
        self.net.record("credit", txid=txid, amount=amount, position=answer["credit"]["position"], proof=answer["proof"])

    async def play(self) -> None:
        net, old, safe = self.net, self.approvers[:3], self.approvers[1:3]
        settings = ["block_interval_ms=400", "confirmation_depth=3", "grace_blocks=40", "pool_coins=200", f"withdrawal_fee={FEE}"]
        words = ["--signers=4", "--spares=1", "--gateways=2", *(f"--set={it}" for it in settings)]
        await net.init([1_000_000] * 200, {public(self.own): BALANCE, public(self.accomplice): 1}, *words)
        net.load()
        await net.found()
        charter = tomllib.loads(net.genesis.read_text())
        genesis = {"federation": net.manifest["federation_id"], "founders": charter["committee"], "replicas": charter["replicas"]}
        terms = {"limit": LIMIT, "delay_s": DELAY_S, "fee": FEE, "balance": BALANCE}
        net.record("setup", profile="robbed", account=public(self.own), stolen=public(self.stolen), **genesis, **terms)
        await self.ask("policy", [self.own], control=self.policy(self.stolen, old, LIMIT))
        # One vote pauses nobody.
        files = "--config", net.folder / "s2/config.toml", "--passphrase-file", net.folder / "s2/passphrase"
        await net.must("pause", *files, "--account", public(self.own))
        await net.must("devnet", "rotate", net.folder, "--members=s2-s5")
        stop = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.break_nodes(stop))
            await self.pay_orders(self.stolen, ORDERS // 2)
            tasks.create_task(self.steal(stop))
            await self.get(f"accounts/{public(self.own)}", lambda it: it["daily_limit_left"] < 100_000)
            await self.ask("freeze", safe[:1], control="freeze")
            await self.deposit(700_000)
            await self.ask("change", safe, control=self.policy(self.fresh, self.approvers[1:], 10 * LIMIT))
            await self.pay_orders(self.fresh, ORDERS)
            await self.deposit(800_000)
            stop.set()
        await self.get("epochs", lambda it: it["items"][0]["state"] == "retired")
        await self.get("withdrawals?limit=1000", lambda it: all(each["status"] == "settled" for each in it["items"]))
        await net.copy_submissions()
        await net.must("audit", "--genesis", net.genesis)
        await net.must("log", "export", "--genesis", net.genesis, "--out", net.folder / "log.bin")
        net.record("log", hex=(net.folder / "log.bin").read_bytes().hex())
        net.record("end", balance=(await self.get(f"accounts/{public(self.own)}"))["balance"])


async def record(options: argparse.Namespace, folder: Path) -> None:
    async with recording(folder) as (http, write):
        with contextlib.closing(Devnet(options.custody, folder / "net", http, write)) as net:
            await Robbery(options, net).play()


def broken(rows: Rows) -> dict[str, object]:
    """The clauses that fail, each with one violation, or that have no evidence."""
    verdicts = list(policies.check(rows))
    unproven = dict.fromkeys(policies.CLAUSES.keys() - {clause for clause, _, _ in verdicts}, "no evidence")
    return {**unproven, **{clause: subject for clause, holds, subject in verdicts if not holds}}


def falsify(rows: Rows, clause: str) -> None:
    """Makes the record that of a federation which breaks this clause."""

    def find(role: str, test: Callable[[Any], object] = bool) -> Any:
        return next(row for row in rows["asked"] if row["role"] == role and test(row))

    def accept(role: str, code: str, position: int = 1) -> None:
        row = find(role, lambda it: it["answers"][0].get("code") == code and it["sent"] > after)
        row["answers"] = [{"status": "accepted", "sequence": 0, "fee": FEE, "position": position}]

    after = find("change")["received"] if clause == "replaced" else 0
    match clause:
        case "final":
            find("freeze")["answers"].append({"status": 422, "code": "not_allowed"})
        case "limit":
            find("thief", lambda it: it["answers"][0]["status"] == "accepted")["body"]["amount"] += 110_000 + LIMIT // 100
        case "quorum":
            accept("thief", "not_allowed")
        case "frozen":
            accept("thief", "frozen", find("change")["answers"][0]["position"] - 1)
        case "delay":
            find("change")["received"] = find("change")["sent"] + 1_000 * DELAY_S - 1
        case "replaced":
            accept("thief", "unknown_key")
        case "once":
            accept("owner", "order_used")
        case "paid":
            rows["submission"] += [row | {"txid": "again" + row["txid"]} for row in rows["submission"]]
        case "balance":
            rows["end"][0]["balance"] += 1
        case "credit":
            rows["credit"][0]["amount"] += 1
        case "logged":
            find("change")["message"] = find("freeze")["message"]


def report(rows: Rows, tamper: bool) -> bool:
    failures, unnoticed = broken(rows), []
    print(f"{len(rows['asked'])} requests, and faults at {', '.join(row['node'] for row in rows['fault'])}")
    for clause, text in policies.CLAUSES.items():
        print(f"  FAIL {text}: {str(failures[clause])[:900]}" if clause in failures else f"  ok   {text}")
        if tamper and not failures:
            falsify(false := copy.deepcopy(rows), clause)
            unnoticed += [] if clause in broken(false) else [clause]
    if tamper and not failures:
        print(f"falsified records that were not noticed: {unnoticed or 'none'}")
    return not failures and not unnoticed
