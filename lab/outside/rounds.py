"""Rounds of faults, on a log whose first segments are left only in the operators' archives.

In a storm, the next kill restarts a node that hangs. Here every node must first become ready by itself, and then do its share.
Every fault is one that needs no operator. So no replica's log rots (bug 439), and none is away while the others prune (540).
"""

import argparse
import asyncio
import itertools
import os
import random
import shutil
import signal
import subprocess
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import bulletin
from clients import Clients, path_of
from devnet import Devnet, now_ms, poll, say
from faults import ROLES, Faults
from scenario import Scenario

ACTIONS = ("kill", "stop", "pause", "wipe", "rot", "slow")
# The files that the runbook says a node rebuilds.
MAY_ROT = {"signer": ("snapshots", "records"), "bulletin": ("snapshots",), "gateway": ("snapshots", "index-*")}
PATIENCE_S = 120


class RoundsOfFaults(Faults):
    def __init__(self, net: Devnet, miner: Any, clients: Clients, seed: int) -> None:
        super().__init__(net, miner, seed)
        self.clients = clients

    def deal(self) -> list[list[tuple[str, list[str]]]]:
        """Each role meets each action once. One more round is a blackout."""
        hands = zip(*(self.rng.sample(ACTIONS, len(ACTIONS)) for _ in ROLES), strict=True)
        rounds = [[(action, self.victims(action, role)) for action, role in zip(hand, ROLES, strict=True)] for hand in hands]
        rounds.insert(self.rng.randrange(1, len(rounds)), self.blackout())
        return rounds

    def victims(self, action: str, role: str) -> list[str]:
        # Signers whose last records have rotted need the others to carry the log on.
        return self.rng.sample(self.net.names(role), 1) if action == "rot" else super().victims(action, role)

    async def run(self, is_over: Callable[[], bool]) -> None:
        await self.demand("every signer to prune", self.unpruned)
        for number, faults in enumerate(faults for _ in itertools.count() for faults in self.deal()):
            if number > len(ACTIONS) and is_over():
                return
            await self.prune()
            await self.play_round(faults, random.Random(self.rng.random()))

    async def prune(self) -> None:
        """Each replica gives up all that it may."""
        net = self.net
        await self.demand("equal archives", self.unarchived)
        configs = [net.folder / name / "config.toml" for name in net.names("bulletin")]
        for done in await asyncio.gather(*(net.must("log", "prune", "--config", it, patience_s=PATIENCE_S) for it in configs)):
            if not done["first_kept"]:
                raise AssertionError(f"a replica keeps the first segment: {done}")
        await self.demand("equal archives", self.unarchived)

    async def play_round(self, faults: list[tuple[str, list[str]]], rng: random.Random) -> None:
        say("; ".join(f"{action} {' '.join(names)}" for action, names in faults))
        await asyncio.gather(*(self.strike(*fault, random.Random(rng.random())) for fault in faults))
        await self.demand("every node to be ready", self.unready)
        await self.lean_on({name for _, names in faults for name in names}, rng)
        await self.demand("every node to be ready again", self.unready)
        for tally in self.net.folder.glob("*/slow"):
            if not tally.stat().st_size:
                raise AssertionError(f"no sync of {tally.parent.name} was slowed")
            tally.unlink()

    async def strike(self, action: str, names: list[str], rng: random.Random) -> None:
        net = self.net
        if action == "slow":  # It lasts to the end of the round, and begins with a start, which syncs for certain.
            for name in names:
                (net.folder / name / "slow").touch()
            net.record("fault", action=action, nodes=names, sent=now_ms())
            await super().strike("kill", names, rng)
        elif action == "rot":
            (name,) = names
            await net.end(name)
            net.record("fault", action=action, nodes=names, sent=now_ms(), bits=self.rot(name, rng))
            net.start(name)
        else:
            await super().strike(action, names, rng)

    def rot(self, name: str, rng: random.Random) -> list[tuple[str, int]]:
        """Flips one bit in each kind of file, and says where."""
        flipped = []
        for folder in MAY_ROT[self.net.nodes[name]["role"]]:
            files = sorted(it for it in self.net.data(name).glob(f"{folder}/**/*") if it.is_file())
            # Some files begin as zeros, where rot would show nothing.
            sizes = [len(file.read_bytes().rstrip(b"\0")) for file in files]
            if any(sizes):
                ((file, size),) = rng.choices(list(zip(files, sizes, strict=True)), sizes)
                data, bit = bytearray(file.read_bytes()), rng.randrange(8 * size)
                data[bit // 8] ^= 1 << bit % 8
                file.write_bytes(data)
                flipped.append((str(file), bit))
        if not flipped:
            raise AssertionError(f"{name} has no file that could rot")
        return flipped

    async def lean_on(self, harmed: set[str], rng: random.Random) -> None:
        """A replica and a signer stand still, unharmed ones if there are any, so that all others must vote and sign."""
        net, first = self.net, len(self.clients.sent)
        replicas, members = net.names("bulletin"), self.clients.epochs[-1]["members"]
        resting = [rng.choice([it for it in names if it not in harmed] or names) for names in (replicas, members)]

        async def is_paid(request: dict, gateway: int) -> bool:
            read = await self.clients.get(path_of(request), gateway)
            return read["status"] == 200 and read["body"]["status"] in ("broadcast", "settled")

        async def idle_gateways() -> list[str]:
            sent = self.clients.sent[first:]
            sample = sent[:: len(sent) // 8 + 1]
            gateways = enumerate(net.names("gateway"))
            return [name for at, name in gateways if not any(await asyncio.gather(*(is_paid(it, at) for it in sample)))]

        net.record("fault", action="pause", nodes=resting, sent=now_ms())
        for name in resting:
            net.send(name, signal.SIGSTOP)
        try:
            await self.demand(f"a new payout without {' and '.join(resting)}", idle_gateways)
        finally:
            for name in resting:
                net.send(name, signal.SIGCONT)

    async def demand(self, what: str, lacking: Callable[[], Awaitable[list[str]]]) -> None:
        """Waits until nothing is lacking. No node may exit meanwhile."""
        net, start = self.net, now_ms()
        problems: list[str] = []

        async def is_decided() -> bool:
            exited = [(name, it.returncode) for name, it in net.processes.items() if it.poll() is not None]
            problems[:] = [f"{name} exited with {code}: {net.printed(name)[-400:]}" for name, code in exited] or await lacking()
            return bool(exited) or not problems

        await poll(is_decided, PATIENCE_S)
        if problems:
            say(failure := f"waited in vain for {what}: {'; '.join(problems)}")
            raise AssertionError(failure)
        if (took_s := (now_ms() - start) / 1000) > 1:
            say(f"  {took_s:4.1f} s for {what}")

    async def unready(self) -> list[str]:
        net = self.net
        answers = await asyncio.gather(*(net.fetch(net.metrics_url(name) + "/readyz") for name in net.nodes))
        return [f"{name} says {it['body']!r}" for name, it in zip(net.nodes, answers, strict=True) if it["status"] != 200]

    async def unpruned(self) -> list[str]:
        return [name for name in self.net.names("signer") if (self.net.data(name) / "records/0").exists()]

    async def unarchived(self) -> list[str]:
        held = {site.name: {file.name for file in site.glob("archive/*.log")} for site in self.net.folder.glob("site-*")}
        everything = set().union(*held.values())
        return [f"{site} lacks {sorted(everything - files)}" for site, files in held.items() if files != everything]


class ClientsOfPruned(Clients):
    is_first_volume_kept = False


class Rounds(Scenario):
    settings = ["pool_coins=200", "volume_bytes=100000"]  # noqa: RUF012
    whale_percent = 0
    clients_class = ClientsOfPruned

    def __init__(self, options: argparse.Namespace, net: Devnet) -> None:
        super().__init__(options, net)
        self.faults = RoundsOfFaults(net, self.miner, self.clients, options.seed)

    def prepare(self) -> None:
        """Each replica's operator has an archive, which that operator's other nodes read too. Commands use the first."""
        net = self.net
        shim, sites = net.folder / "slow_syncs.so", [net.folder / f"site-{name}" for name in net.names("bulletin")]
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("slow_syncs.c")], check=True)
        for site in sites:
            (site / "archive").mkdir(parents=True)
            for file in ("genesis.toml", "balances.bin"):
                shutil.copy(net.folder / file, site)
        (net.folder / "archive").symlink_to(sites[0] / "archive")
        for role in (*ROLES, "sponsor"):
            for number, name in enumerate(net.names(role)):
                config, site = net.folder / name / "config.toml", sites[number % len(sites)]
                # With a limit a replica archives by itself. It never nears this one.
                limit = "disk_limit_mb = 1000\n" * (role == "bulletin")
                config.write_text(limit + config.read_text().replace("../genesis.toml", f"../{site.name}/genesis.toml"))
                net.environments[name] = os.environ | {"LD_PRELOAD": str(shim), "SLOW_DISK": str(net.folder / name / "slow")}

    async def ordeal(self, tasks: asyncio.TaskGroup, first_epoch: int = 1) -> None:
        learning = tasks.create_task(self.learn_namespaces())
        await super().ordeal(tasks, first_epoch)
        learning.cancel()

    async def learn_namespaces(self) -> None:
        """So that replicas are asked for the heads of recent segments."""
        net, export = self.net, self.net.folder / "so-far.log"
        while True:
            export.unlink(missing_ok=True)
            if (await net.custody("log", "export", "--genesis", net.genesis, "--out", export, patience_s=20))["code"] == 0:
                net.namespaces = [part.namespace for part in bulletin.parts(export.read_bytes())]
            await asyncio.sleep(5)
