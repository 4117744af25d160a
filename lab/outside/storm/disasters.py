"""The ends of the profiles `cut`, `heirs` and `disks`, in which the check plays operators who follow the runbook."""

import asyncio
import json
import random
import re
import shutil
from pathlib import Path
from typing import Any

from bitcoin import Reader
from bulletin import CUT, parts
from devnet import now_ms, poll
from miner import NOBODY
from numbered import script_at

DISK_LIMIT_MB = 4


def whole_volumes(file: Path) -> list[int]:
    """Those that a cut's file has from their first block on. It serves as their archive."""
    reader = Reader(file.read_bytes()[len(CUT) :])
    cut = Reader(reader.take(reader.number(4)))
    _term, volume = cut.leb128(), cut.leb128()
    exports = [next(parts(reader.take(reader.number(8)))) for _ in range(reader.number(1))]
    return [volume - back for back, part in enumerate(reversed(exports)) if part.first == 1]


class Disasters:
    def __init__(self, play: Any, threshold: int) -> None:
        self.play, self.net, self.clients, self.chain = play, play.net, play.clients, play.chain
        self.rng, self.threshold = random.Random(f"{play.options.seed} disasters"), threshold
        self.dead: set[str] = set()
        self.in_cuts: list[int] = []

    def node(self, name: str) -> tuple:
        return "--config", self.net.folder / name / "config.toml", "--passphrase-file", self.net.folder / name / "passphrase"

    def custodian(self, name: str) -> tuple:
        keys = self.net.folder / "custodians"
        return "--key", keys / f"{name}.key", "--passphrase-file", keys / "passphrase", "--genesis", self.net.genesis

    def desk(self) -> Path:
        (folder := self.play.folder / f"desk-{now_ms():.0f}").mkdir()
        return folder

    async def must(self, *words: object) -> dict:
        """A step of the runbook, which gets one try."""
        if (row := await self.net.custody(*words, patience_s=90))["code"] != 0:
            raise TimeoutError(f"{row['words'][:3]} failed: {row['err']}")
        return row["out"]

    async def await_event(self, test: Any, patience_s: float) -> None:
        await poll(lambda: asyncio.sleep(0, any(map(test, reversed(self.clients.events)))), patience_s)

    async def await_payouts(self) -> None:
        start = now_ms()
        await self.await_event(lambda event: event["type"] == "accepted" and event["time"] > start, 60)
        await asyncio.sleep(5)

    async def vote(self, *words: object) -> str | None:
        """The motion's id, or None if the command would not write it."""
        motion, genesis = (desk := self.desk()) / "new.motion", ("--genesis", self.net.genesis)
        if (made := await self.net.custody("motion", "new", *words, "--out", motion, *genesis))["code"] != 0:
            return None
        for name in self.rng.sample(self.play.members, self.threshold):
            await self.must("motion", "approve", motion, "--id", made["out"]["id"], *self.custodian(name), "--out", desk / name)
            await self.net.custody("motion", "submit", desk / name, *genesis)
        return made["out"]["id"]

    async def pay(self, outputs: list[dict]) -> str:
        async with self.chain.lock:
            paid = await self.net.rpc("sim_pay", outputs, False)
            await self.chain.mine("generateblock", NOBODY, [paid["hex"]])
            self.net.record("ignored", height=self.chain.tip)
        return paid["txid"]

    async def power_cut(self) -> None:
        """Every process is killed at once, and one replica of the volume stays away, so that it must be waived."""
        play, net = self.play, self.net
        await play.recover()
        missing, names = self.rng.choice(play.replicas[:1] + play.replicas), sorted(net.processes.keys() - {"ledger"})
        start = now_ms()
        await asyncio.gather(*map(net.end, names), play.crash_the_ledger())
        back = now_ms()
        for name in self.rng.sample(names, len(names)):
            if name != missing:
                net.start(name)
        net.record("fault", action="kill", nodes=names, cue="power_cut", start=start, end=back)
        times = await play.waits.demand_and_waive(missing)
        await self.await_payouts()
        net.record("fault", action="kill", nodes=[missing], cue=None, start=start, end=now_ms())
        net.record("power_cut", missing=missing, back=back, **times, end=now_ms())
        net.start(missing)

    # The cut.

    def keep_in_the_dark(self, name: str) -> None:
        """This replica gets a genesis file of its own, so that no later cut is installed for it."""
        folder, config = self.net.folder / name, self.net.folder / name / "config.toml"
        for pattern in ("genesis.toml", "balances.bin", "cut-*", "bookmarks", "archive"):
            for file in self.net.folder.glob(pattern):
                shutil.copytree(file, folder / file.name) if file.is_dir() else shutil.copy(file, folder)
        config.write_text(config.read_text().replace("../genesis.toml", "genesis.toml"))

    async def must_refuse(self, what: str, *words: object) -> None:
        row = await self.net.custody("cut", *words)
        self.net.record("bad_cut", what=what, code=row["code"], err=row["err"])

    async def follow_the_runbook(self, signers: list[str], lost: list[str], new: list[str]) -> float:
        """Gives the last moment at which no node had the cut."""
        net, desk = self.net, self.desk()
        for card in (card for card in json.loads((net.folder / "replicas.json").read_text()) if card["name"] in new):
            home, places = net.folder / card["name"], ("--peer", card["peer_address"], "--client", card["client_address"])
            key = "--key", home / "node.key", "--passphrase-file", home / "passphrase"
            await self.must("card", "replica", "--name", card["name"], *places, *key, "--out", desk / f"{card['name']}.replica")
        heights = {}
        for name in signers:
            words = "cut", "stop", "--yes", "--not-restored", *self.node(name), "--out", desk / f"{name}.stop"
            heights[name] = (await self.must(*words))["position"]
        own, stops = self.node(max(signers, key=lambda name: heights[name])), sorted(desk.glob("*.stop"))
        change = "--remove-replica", *lost, "--add-replica", *desk.glob("*.replica")
        await self.must_refuse("too few stops", "new", *stops[: self.threshold - 1], *change, *own, "--out", desk / "few.cut")
        await self.must("cut", "new", *stops, *change, *own, "--out", draft := desk / "draft.cut")
        for name in self.rng.sample(self.play.members, self.threshold):
            id = (await self.must("cut", "check", draft, *self.node(name)))["id"]
            await self.must("cut", "approve", draft, "--id", id, *self.custodian(name), "--out", desk / f"{name}.approval")
        approvals = sorted(desk.glob("*.approval"))
        await self.must_refuse("too few approvals", "finish", draft, *approvals[1:], *own, "--out", desk / "short.cut")
        await self.must_refuse("no approvals", "install", draft, *own)
        await self.must("cut", "finish", draft, *approvals, *own, "--out", final := desk / "final.cut")
        (desk / "forged.cut").write_bytes(final.read_bytes().replace(b"127.0.1.", b"127.0.2.", 1))
        await self.must_refuse("another address", "install", desk / "forged.cut", *own)
        self.in_cuts += whole_volumes(final)
        drafted = now_ms()
        for name in sorted((net.processes.keys() | set(new)) - {"ledger"} - self.dead):
            await self.must("cut", "install", final, *self.node(name)[:2])
        shutil.rmtree(net.whole / "bookmarks", ignore_errors=True)  # These gateways are to rebuild the whole past.
        return drafted

    async def lose_replicas(self, count: int, signers: list[str], run_on: bool) -> None:
        """They fall silent until after a cut, and then return without its file. With `run_on` they have certified on alone."""
        play, net = self.play, self.net
        lost, start = self.rng.sample(play.replicas, count), now_ms()
        spare = [name for name in net.roles["newcomer"] + net.roles["bulletin"] if name not in {*play.replicas, *self.dead}]
        links = [("packets", *link) for a in lost for b in net.nodes if b not in lost for link in [(a, b), (b, a)]]
        net.cut(links, 1)
        await asyncio.gather(*(net.end(name) for name in lost if not run_on))
        self.dead |= set(lost)
        play.gone |= set(lost)
        await asyncio.sleep(2)
        for name in lost:
            await net.end(name)
            self.keep_in_the_dark(name)
        drafted = await self.follow_the_runbook(signers, lost, spare[:count])
        play.replicas = [name for name in play.replicas if name not in lost] + spare[:count]
        play.invite(spare[:count])
        net.record("fault", action="destroy", nodes=lost, cue=None, start=start, end=(installed := now_ms()))
        await self.await_payouts()
        net.cut(links, -1)
        for name in lost:
            net.start(name)
        self.clients.spawn(play.learn_volumes())
        await asyncio.sleep(3)
        net.record("cut", nodes=lost, drafted=drafted, installed=installed, returned=now_ms())
        await self.await_payouts()

    async def cut(self) -> None:
        """First f + 1 replicas are lost, and then all of them, just after an activation."""
        play = self.play
        for count in play.f + 1, len(play.replicas):
            await play.recover()
            await self.must("log", "archive", "--genesis", self.net.genesis)
            signers = set(play.members)
            if is_all := count == len(play.replicas):
                await play.rotate(len(self.clients.epochs), sorted(self.rng.sample(self.net.roles["signer"], len(signers))))
            await self.lose_replicas(count, sorted(signers | set(play.members)), is_all and play.options.seed % 2 == 1)
        await play.amend(play.replicas, "--set", "withdrawal_fee=700")
        await self.must("log", "archive", "--genesis", self.net.genesis)

    # Bequests.

    async def leave(self, name: str) -> None:
        async def may_leave() -> bool:
            gateway = self.rng.choice(list(self.net.gateways.values()))
            await asyncio.sleep(0.5)
            return (await self.net.custody("may-leave", name, "--signer-only", "--gateway", gateway))["code"] == 0

        if not await poll(may_leave, 150):
            raise TimeoutError(f"{name} may not leave after 150 s")
        self.play.gone.add(name)
        await self.net.end(name)
        shutil.rmtree(self.net.folder / name)
        (self.net.folder / "custodians" / f"{name}.key").unlink()
        self.net.record("left", node=name, at=now_ms())

    async def heirs(self) -> None:
        play, size = self.play, len(self.play.members)
        leavers, newcomers = play.members, self.net.roles["newcomer"]
        await asyncio.gather(*(self.leave(name) for name in self.net.roles["signer"] if name not in leavers))
        for members in newcomers[:size], newcomers[size:]:
            play.invite(members)
            await play.recover()
            await play.rotate(len(self.clients.epochs), members)
            await asyncio.gather(*map(self.leave, leavers))
            leavers = members
        # The fewest heirs that can sign, two of them with empty disks and the rest just started.
        heirs = self.rng.sample(play.members, size)
        await play.strike("wipe", heirs[:2], 0, "heirs")
        await play.recover()
        await play.strike("kill", heirs[2:], 0, "heirs")
        await play.recover()
        coins = [{"script": script_at(self.clients.epochs[0]["group_key"], n).hex(), "amount": 20_000_000} for n in (0, 1)]
        txid, height = await self.pay([*coins, self.chain.memo()]), self.chain.tip
        self.net.record("first_address", txid=txid, at=now_ms())

        def is_released(event: dict) -> bool:
            return event["type"] == "deposit_released" and event["deposit"]["outpoint"].startswith(txid)

        async def release() -> None:
            self.net.record("standing_order", height=height, motion=await self.vote("release", "--late-through", height))
            await self.await_event(is_released, 120)

        await play.strike("kill", heirs[self.threshold :], asyncio.create_task(release()), "heirs")

    # Bounded disks.

    async def watch_disks(self) -> None:
        """What each node has, and only then what the archive has."""
        net = self.net
        while True:
            nodes = {}
            for name, process in net.processes.items():
                mark, records = net.data(name) / "first-volume", net.data(name) / "records"
                if mark.exists():
                    nodes[name] = {"pid": process.pid, "first": int(re.findall(rb"\d+", mark.read_bytes() or b"0")[0])}
                elif name[0] == "s" and records.exists():
                    nodes[name] = {"pid": process.pid, "volumes": [int(it.name) for it in records.iterdir() if it.name.isdigit()]}
            archived = [int(file.stem[-5:]) for file in (net.folder / "archive").glob("volume-*.log")]
            net.record("disks", nodes=nodes, archived=archived + self.in_cuts, at=now_ms())
            await asyncio.sleep(0.5)

    async def measure_disks(self) -> None:
        for name in [*self.play.replicas, "g3"]:

            async def look(name: str = name) -> dict:
                du = await asyncio.create_subprocess_exec("du", "-sB1", self.net.data(name), stdout=-1, stderr=-3)
                size, row = int((await du.communicate())[0].split()[0]), await self.clients.get("/v1/alarms", "g3")
                alarms = [it["message"] for it in (row["body"] or {}).get("items", []) if it["code"] == "disk_unbounded"]
                alarm = any((name if name[0] == "b" else "gateway") in message for message in alarms)
                return {"node": name, "bytes": size, "limit": DISK_LIMIT_MB * 2**20, "alarm": alarm}

            deadline = now_ms() + 20_000
            while (row := await look())["bytes"] > row["limit"] and not row["alarm"] and now_ms() < deadline:
                await asyncio.sleep(1)
            self.net.record("bound", **row)

    async def disks(self) -> None:
        """More dust than gets records. Custodians release the last piece, and then try to do so again."""
        coins = [self.chain.coin(self.clients.epochs[-1], 330, 600) for _ in range(1_200)]
        deposit = f"{await self.pay([*coins, self.chain.memo()])}:{len(coins) - 1}"
        seasoned_at = self.chain.tip + self.chain.params["seasoning_blocks"]
        await self.await_event(lambda event: event["type"] == "block_settled" and event["height"] >= seasoned_at, 120)
        for gateway in "g3", "g1":
            motion = await self.vote("release", deposit, "--gateway", self.net.gateways[gateway])
            self.net.record("dust_vote", deposit=deposit, motion=motion)
            await asyncio.sleep(2)
