"""Cuts the power of a whole federation under load: every write that a node has not synced is lost.

Each data folder and each archive is ext4 on a loop device of its own, in a mount namespace that ends with the test.
Segments are small and everything prunes. Without the privilege to mount, it says NOT TESTED and exits with 77.
"""

import argparse
import asyncio
import fcntl
import hashlib
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn

import bitcoin
from clients import Account, uuid7
from devnet import Devnet, now_ms, recording, say, until

NOT_TESTED = 77
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
DISK_BYTES = 512 << 20
BATCH_HEAD_BYTES = 76
CLIENTS = 16
DEVNET = ["--signers", "4", "--sponsors", "0", "--set", "volume_bytes=200000", "--set", "snapshot_interval=300"]


def not_tested(reason: str) -> NoReturn:
    print(f"NOT TESTED: {reason}")
    sys.exit(NOT_TESTED)


class Disk:
    """A file system in the file `image`, mounted at `place`."""

    def __init__(self, image: Path, place: Path) -> None:
        self.image, self.place = image, place
        place.mkdir(exist_ok=True)
        with open(image, "xb") as file:
            file.truncate(DISK_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image], check=True)

    def mount(self) -> None:
        # Without these options, ext4 would make up for some missing syncs.
        subprocess.run(["mount", "-o", "loop,noauto_da_alloc,commit=600", self.image, self.place], check=True)

    def unmount(self) -> None:
        if self.place.is_mount():
            subprocess.run(["umount", self.place], check=True)

    def lose_power(self) -> None:
        folder = os.open(self.place, os.O_RDONLY)
        try:
            device = os.fstat(folder).st_dev
            backing = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            # On any other file system, this call would take the machine down.
            if not (self.place.is_mount() and backing.exists() and self.image.samefile(backing.read_text().strip())):
                raise AssertionError(f"{self.place} is not on this test's own loop device")
            fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        finally:
            os.close(folder)


def anchor_in(data: Path) -> int:
    """The highest position that a whole batch of a signer's records names."""
    anchor = 0
    for file in data.glob("records/*/[0-9]*"):
        segment, start = file.read_bytes(), 0
        while start + BATCH_HEAD_BYTES <= len(segment):
            checksum, length, position = struct.unpack_from(">32sIQ", segment, start)
            end = start + BATCH_HEAD_BYTES + length
            if hashlib.sha256(segment[start + 32 : end]).digest() != checksum:
                break
            anchor, start = max(anchor, position), end
    return anchor


def digests(folder: Path, *patterns: str) -> dict[Path, bytes]:
    files = (file for pattern in patterns for file in folder.glob(pattern) if file.suffix != ".tmp")
    return {file: hashlib.sha256(file.read_bytes()).digest() for file in files}


@dataclass
class Files:
    """What a node's folders hold at one moment."""

    snapshots: dict[Path, bytes]
    pages: dict[Path, bytes]
    archive: dict[Path, bytes]
    first_segment: int

    @classmethod
    def of(cls, home: Path) -> "Files":
        data = home / "data"
        names = [folder.name for folder in [*data.glob("records/[0-9]*"), *data.glob("bulletin/log*")]]
        first = min((int(re.sub(r"\D", "", name) or 0) for name in names), default=0)
        snapshots, pages = digests(data, "snapshots/*-*"), digests(data, "snapshots/pages/*")
        return cls(snapshots, pages, digests(home, "site/archive/*.log"), first)


class Trial:
    def __init__(self, net: Devnet, seed: int) -> None:
        self.net, self.rng = net, random.Random(seed)
        self.accounts = [Account(self.rng) for _ in range(20)]
        self.disks: list[Disk] = []
        self.nodes: list[str] = []
        self.sequences: dict[str, int] = {}
        self.problems: list[str] = []

    async def found(self) -> None:
        net = self.net
        await net.init([20_000_000] * 600, {account.key: 400_000_000 for account in self.accounts}, *DEVNET)
        net.load()
        self.nodes = [name for role in ("bulletin", "signer", "gateway") for name in net.names(role)]
        for name in self.nodes:
            self.give_own_machine(name)
        for disk in self.disks:
            disk.mount()
        await net.found()

    def give_own_machine(self, name: str) -> None:
        """Only replicas have archives, so no other node can read the pruned log again."""
        home, images = self.net.folder / name, self.net.folder.parent
        (home / "site").mkdir()
        for file in ("genesis.toml", "balances.bin"):
            shutil.copy(self.net.folder / file, home / "site")
        config = (home / "config.toml").read_text().replace("../genesis.toml", "site/genesis.toml")
        self.disks.append(Disk(images / f"{name}.img", self.net.data(name)))
        if name in self.net.names("bulletin"):
            config = f"disk_limit_mb = 1\n{config}"
            self.disks.append(Disk(images / f"{name}-archive.img", home / "site/archive"))
        (home / "config.toml").write_text(config)

    async def client(self, number: int) -> None:
        """Most send transfers, which grow the log and hardly the state."""
        rng, federation = random.Random(self.rng.random()), self.net.manifest["federation_id"]
        while True:
            payer, payee = rng.sample(self.accounts, 2)
            key = bytes.fromhex(payee.key)
            if number < 2:
                kind, address, script = "withdrawals", bitcoin.segwit_address(1, key), bitcoin.taproot_script(key)
            else:
                kind, address, script = "transfers", bitcoin.bech32("ll", [], key), b"\x6a\x23LL\x01" + key
            request = payer.sign(federation, uuid7(rng, now_ms()), address, script, 5000)
            answer = await self.net.fetch(f"{self.net.gateways[0]}/v1/{kind}", request)
            if answer["status"] != 200:
                await asyncio.sleep(0.2)
            elif kind == "withdrawals":
                self.sequences["{account}/{id}".format(**request)] = answer["body"]["sequence"]
                # Each is read again after every cut.
                await asyncio.sleep(0.1)

    async def metrics(self, name: str) -> dict[str, float]:
        answer = await self.net.fetch(self.net.metrics_url(name) + "/metrics", timeout_s=60)
        return {metric: float(value) for metric, value in re.findall(r"^(\w+) (\S+)$", answer["body"], re.MULTILINE)}

    async def wait_for(self, what: str, probe: Any) -> None:
        async def unless_one_exits() -> Any:
            for name in self.nodes:
                if self.net.processes[name].poll() is not None:
                    raise AssertionError(f"{name} has exited: {self.net.printed(name)[-600:]}")
            return await probe()

        await until(what, unless_one_exits)

    async def run_until_all_have_pruned(self) -> None:
        """Every replica and signer has then deleted a segment that it had at its start."""
        net, accepted = self.net, len(self.sequences)
        volume = int((await self.metrics("b1"))["bulletin_volume"])
        folders = [net.data(name) / f"records/{volume}" for name in net.names("signer")]
        folders += [net.data(name) / f"bulletin/log-{volume + 1}" for name in net.names("bulletin")]

        async def has_pruned() -> bool:
            is_far_on = (await self.metrics("b1"))["bulletin_volume"] > volume + 2
            return is_far_on and len(self.sequences) > accepted and not any(it.exists() for it in folders)

        await self.wait_for("pruning", has_pruned)

    async def cut_the_power(self) -> None:
        net = self.net
        claims = dict(zip(self.nodes, await asyncio.gather(*map(self.metrics, self.nodes)), strict=True))
        for name in self.nodes:
            net.send(name, signal.SIGSTOP)
        for name in self.nodes:
            await asyncio.to_thread(os.waitid, os.P_PID, net.processes[name].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        before = {name: Files.of(net.folder / name) for name in self.nodes}
        # This shows that the cut is real.
        for disk in self.disks:
            (disk.place / "unsynced").write_text("lost")
            disk.lose_power()
        for name in self.nodes:
            await net.end(name)
        for disk in self.disks:
            disk.unmount()
            disk.mount()
        witnesses = [disk.place / "unsynced" for disk in self.disks]
        if all(it.exists() and it.read_text() == "lost" for it in witnesses):
            self.problems.append("the cut has lost no unsynced write")
        for witness in witnesses:
            witness.unlink(missing_ok=True)
        for name in self.nodes:
            self.judge_disks(name, claims[name], before[name], Files.of(net.folder / name))

    def judge_disks(self, name: str, claims: dict[str, float], before: Files, after: Files) -> None:
        """Each node is judged alone, since the others' copies would hide its loss."""
        problems = []
        vouched, anchor = int(claims["follower_position"]), anchor_in(self.net.data(name))
        if name in self.net.names("signer") and anchor < vouched:
            problems.append(f"vouched for block {vouched}, and has only {anchor}")
        taken = int(claims.get("follower_snapshot_position", 0))
        whole = [file for file, digest in after.snapshots.items() if before.snapshots.get(file) == digest]
        if not any(int(file.name.split("-")[0]) >= taken for file in whole):
            problems.append(f"pruned on the strength of snapshot {taken}, and has lost it")
        problems += [f"has lost page {it.name}" for it, now in after.pages.items() if before.pages.get(it, now) != now]
        for number in range(before.first_segment if name in self.net.names("bulletin") else 0):
            file = self.net.folder / name / f"site/archive/volume-{number:05}.log"
            if file not in after.archive or after.archive[file] != before.archive[file]:
                problems.append(f"pruned segment {number}, and its archive has lost that")
        self.problems += [f"{name} {problem}" for problem in problems]

    async def restart(self) -> None:
        for name in self.nodes:
            self.net.start(name)
        await self.wait_for("all nodes to be ready", lambda: self.net.are_ready(self.nodes))
        for name in self.nodes:
            if "have rotted" in self.net.printed(name):
                self.problems.append(f"{name} took a power cut for rot")

    async def judge_withdrawals(self) -> None:
        sequences = dict(self.sequences)
        if len(set(sequences.values())) < len(sequences):
            self.problems.append("a sequence number was given twice")
        for path, sequence in sequences.items():

            async def read(path: str = path) -> Any:
                answer = await self.net.fetch(f"{self.net.gateways[0]}/v1/withdrawals/{path}")
                return answer["status"] not in (0, 503) and answer

            answer = await until("an answer", read)
            if answer["status"] != 200 or answer["body"]["sequence"] != sequence:
                self.problems.append(f"withdrawal {sequence} was acknowledged, and reads {answer}")

    async def play(self, cuts: int) -> None:
        await self.found()
        pauses = [self.rng.uniform(0, 2) for _ in range(cuts)]
        clients = [asyncio.create_task(self.client(number)) for number in range(CLIENTS)]
        try:
            for cut, pause in enumerate(pauses, 1):
                await self.run_until_all_have_pruned()
                await asyncio.sleep(pause)
                await self.cut_the_power()
                if self.problems:
                    return
                await self.restart()
                await self.judge_withdrawals()
                say(f"power cut {cut}: {len(self.sequences)} withdrawals acknowledged so far")
        finally:
            for client in clients:
                client.cancel()


async def run(arguments: argparse.Namespace, folder: Path) -> list[str]:
    async with recording(folder) as (http, record):
        trial = Trial(Devnet(arguments.custody.resolve(), folder / "net", http, record), arguments.seed)
        try:
            await trial.play(arguments.cuts)
        finally:
            trial.net.close()
            for disk in trial.disks:
                disk.unmount()
        return trial.problems


def demand_loop_devices() -> None:
    with tempfile.TemporaryDirectory() as folder:
        disk = Disk(Path(folder, "image"), Path(folder, "place"))
        try:
            disk.mount()
        except subprocess.CalledProcessError:
            not_tested("it may not mount a loop device")
        disk.unmount()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--custody", type=Path, required=True, help="the binary, with the lab's commands")
    parser.add_argument("--cuts", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--has-own-mounts", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.has_own_mounts:
        if subprocess.run(["unshare", "--mount", "true"], check=False).returncode:
            not_tested("it may not make a mount namespace")
        os.execvp("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv, "--has-own-mounts"])
    demand_loop_devices()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="power-")).resolve()
    say(f"a failure leaves its logs and disks in {folder}")
    if problems := asyncio.run(run(arguments, folder)):
        sys.exit("\n".join(f"FAILED: {problem}" for problem in problems))
    shutil.rmtree(folder)
    print(f"{arguments.cuts} power cuts lost nothing")


if __name__ == "__main__":
    main()
