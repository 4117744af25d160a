"""Each way of being slow, at 5-of-7 under load: the verdict must name its nodes and no others, agree with the ledger, and clear.

Usage: slow.py CUSTODY SCREENSHOT_FOLDER [SCENE... | calm SECONDS]. Run by itself, it also demands that each takes 15 s at most.
"""

import contextlib
import itertools
import os
import random
import re
import signal
import socket
import socketserver
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from queue import SimpleQueue
from typing import Any

import devnet as devnets
from devnet import Devnet
from on_call import custody
from watcher import Watcher, watching

RATE = 20
PAID = re.compile(f"([0-9a-f]{{16}})16{devnets.RECIPIENT_SCRIPT.hex()}")
Fault = contextlib.AbstractContextManager[None]


class Load:
    """Withdraws on a schedule, and times each request to the ledger's first acceptance. Its amount names it."""

    def __init__(self, devnet: Devnet) -> None:
        self.devnet, self.amounts, self.rows = devnet, itertools.count(10_000), 0
        self.sent: dict[int, float] = {}
        self.paid: dict[int, float] = {}
        self.payers: dict[int, str] = {}

    def withdraw(self, account: Any = None) -> None:
        request = self.devnet.request(account, next(self.amounts))
        self.payers[request["amount"]] = request["account"]
        self.sent[request["amount"]] = time.time()
        self.devnet.withdraw(request)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        sent, pool = [], ThreadPoolExecutor(400)

        def send() -> None:
            time.sleep(random.expovariate(RATE))
            sent.append(pool.submit(self.withdraw))

        with pool, repeating(send):
            yield
        for answer in sent:
            answer.result()

    def record(self, wait: Any, counts: Callable[[str], bool] = bool) -> tuple[float, float]:
        """The median and the p99 in the ledger's record, in milliseconds, for the ten seconds that this figure is of."""
        while rows := self.devnet.ledger("sim_submissions", self.rows, 2000):
            self.rows += len(rows)
            for row in rows:
                for amount in PAID.findall(row["hex"]) if row["accepted"] else []:
                    self.paid.setdefault(int.from_bytes(bytes.fromhex(amount), "little"), row["unix_us"] / 1e6)
        end = wait["time"] / 1e3 + 1
        spans = [(sent, self.paid.get(amount, end + 1)) for amount, sent in list(self.sent.items()) if counts(self.payers[amount])]
        waits = sorted(1e3 * (min(paid, end) - sent) for sent, paid in spans if end - 10 < paid <= end or sent + 1 < end < paid)
        return waits[(len(waits) - 1) // 2], waits[(99 * len(waits) - 1) // 100]


@contextlib.contextmanager
def repeating(act: Callable[[], object], threads: int = 1) -> Iterator[None]:
    stop = threading.Event()

    def repeat() -> None:
        while not stop.is_set():
            act()

    with ThreadPoolExecutor(threads) as pool:
        runs = [pool.submit(repeat) for _ in range(threads)]
        try:
            yield
        finally:
            stop.set()
        for run in runs:
            run.result()


class Detour(socketserver.ThreadingTCPServer):
    """Passes connections on to a port, and holds back what the caller sends for `delay_s`."""

    daemon_threads, request_queue_size = True, 256

    def __init__(self, port: int) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.port, self.delay_s, self.address = port, 0.0, f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request: Any, client_address: Any) -> None:
        held: SimpleQueue[tuple[float, bytes]] = SimpleQueue()

        def pump(read: Callable[[], bytes], write: Callable[[bytes], object], end: Callable[[], object]) -> None:
            with contextlib.suppress(OSError):
                while data := read():
                    write(data)
            with contextlib.suppress(OSError):
                end()

        def when_due() -> bytes:
            due, data = held.get()
            time.sleep(max(0, due - time.monotonic()))
            return data

        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.port)) as far, ThreadPoolExecutor(2) as pool:
            for end in (request, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            pool.submit(pump, when_due, far.sendall, lambda: far.shutdown(socket.SHUT_RDWR))
            pool.submit(pump, lambda: far.recv(1 << 16), request.sendall, lambda: request.shutdown(socket.SHUT_RDWR))
            pump(lambda: request.recv(1 << 16), lambda it: held.put((time.monotonic() + self.delay_s, it)), lambda: held.put((0, b"")))


class Stage:
    """A devnet whose nodes can be made slow."""

    def __init__(self, devnet: Devnet, watcher: Watcher) -> None:
        self.devnet, self.watcher, self.load = devnet, watcher, Load(devnet)

    def restart(self, name: str, change: Callable[[str], str] = str, **environment: str) -> None:
        config = self.devnet.folder / "net" / name / "config.toml"
        config.write_text(change(config.read_text()))
        self.devnet.kill(name)
        self.devnet.start(name, os.environ | environment)
        probe = f"http://127.0.0.1:{self.devnet.node(name)['metrics_port']}/readyz"
        devnets.eventually(lambda: subprocess.run(["curl", "-sf", "--noproxy", "*", probe], capture_output=True, check=False).returncode, lambda it: it == 0)

    def detour(self, name: str, change: Callable[[str], str], *paths: Detour) -> Callable[[float], None]:
        self.restart(name, change)

        def delay(seconds: float) -> None:
            for path in paths:
                path.delay_s = seconds

        return delay

    def to_bitcoin(self, name: str) -> Callable[[float], None]:
        path = Detour(self.devnet.node("ledger")["ports"][0])
        return self.detour(name, lambda it: re.sub(r'@127.0.0.1:\d+"', f'@{path.address}"', it), path)

    def to_replicas(self, name: str) -> Callable[[float], None]:
        paths = {f"b{it}": Detour(self.devnet.node(f"b{it}")["ports"][1]) for it in range(1, 5)}
        table = "[follower.replicas]\n" + "".join(f'{replica} = "{path.address}"\n' for replica, path in paths.items())
        return self.detour(name, lambda it: it + table, *paths.values())

    def to_disk(self, name: str) -> Callable[[float], None]:
        library, switch = self.devnet.folder / f"{name}.so", self.devnet.folder / f"{name}.slow"
        source = Path(__file__).parents[1] / "outside/slow_syncs.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-DLINGER_US=600000", "-o", library, source], check=True)
        self.restart(name, LD_PRELOAD=str(library), SLOW_DISK=str(switch))
        return lambda seconds: switch.touch() if seconds else switch.unlink()

    def flapping(self, names: list[str], stopped_s: float) -> Fault:
        def flap() -> None:
            with self.devnet.paused(*names):
                time.sleep(stopped_s)
            time.sleep(0.5)

        return repeating(flap)


@contextlib.contextmanager
def delayed(seconds: float, *delays: Callable[[float], None]) -> Iterator[None]:
    for delay in delays:
        delay(seconds)
    yield
    for delay in delays:
        delay(0)


@dataclass
class Scene:
    """`prepare` gives the fault. The verdict's cause must match `cause`, and name no node but `culprits`."""

    prepare: Callable[[Stage], Fault]
    culprits: str
    cause: str
    block_ms: int = 1_000


@contextlib.contextmanager
def one_of_five_flaps(stage: Stage) -> Iterator[None]:
    with stage.devnet.paused("s1", "s2"), stage.flapping(["s3"], 2.5):
        yield


def overload(stage: Stage) -> Fault:
    stage.restart("g1", lambda it: re.sub(r"max_in_flight = \d+", "max_in_flight = 2", it))
    return repeating(lambda: stage.load.withdraw(stage.devnet.accounts[0]), 200)


def slow_leader(stage: Stage) -> Fault:
    """A restart costs the first replica its place for a minute, and gives that to the second."""
    disk = stage.to_disk("b2")
    stage.restart("b1")
    assert re.findall(r'a term begins.*leader="(\w+)"', (stage.devnet.folder / "net/b3/log").read_text())[-1] == "b2"
    return delayed(1, disk)


def bitcoin_nodes(stage: Stage) -> Fault:
    return delayed(2, *map(stage.to_bitcoin, ["s1", "s2", "s3"]))


STOPS = r"\(it keeps stopping, or its link is slow\)"
SCENES = {
    "bitcoin": Scene(bitcoin_nodes, "s1 s2 s3", r"Slow signers: s1, s2, s3 \(its Bitcoin node", 15_000),
    "bitcoin-quick-blocks": Scene(bitcoin_nodes, "s1 s2 s3", r"Slow signers: s1, s2, s3 \(its Bitcoin node"),
    "signers-flap": Scene(lambda it: it.flapping(["s4", "s5", "s6"], 2), "s4 s5 s6", f"^Withdrawals wait.*Slow signers: s4, s5, s6 {STOPS}"),
    "one-of-five-flaps": Scene(one_of_five_flaps, "s1 s2 s3", f"^Withdrawals wait.*Slow signers: s3 {STOPS}"),
    "replicas-flap": Scene(lambda it: it.flapping(["b1", "b2"], 2.5), "b1 b2", f"^Withdrawals wait.*Slow replicas: b1, b2 {STOPS}"),
    "disks": Scene(lambda it: delayed(1, *map(it.to_disk, ["s5", "s6", "s7"])), "s5 s6 s7", r"Slow signers: s5, s6, s7 \(its disk"),
    "link": Scene(lambda it: delayed(0.8, it.to_replicas("s4")), "s4", f"Slow signers: s4 {STOPS}"),
    "leader": Scene(slow_leader, "b2", r"Slow replicas: b2 \(its disk"),
    "overload": Scene(overload, "", r"Of the last \d+ withdrawals, ACCOUNT has"),
}


def play(stage: Stage, name: str, is_timed: bool) -> None:
    devnet, watcher, scene = stage.devnet, stage.watcher, SCENES[name]
    busiest = devnet.accounts[0].public_key_xonly.format().hex()
    cause = scene.cause.replace("ACCOUNT", busiest)
    devnet.ledger("sim_mining", scene.block_ms)
    fault, seen = scene.prepare(stage), []

    def verdict() -> Any:
        seen.append(devnet.get("overview"))
        return seen[-1]["health"]

    def time_until(test: Callable[[Any], object], pattern: str) -> float:
        began = time.monotonic()
        devnets.eventually(verdict, test)
        watcher.sees("#verdict", pattern)
        return time.monotonic() - began

    def compare(moment: str, wait: Any, counts: Callable[[str], bool] = bool) -> None:
        ours, theirs = (wait["p50_ms"], wait["p99_ms"]), stage.load.record(wait, counts)
        print(f"{name}: {moment}, the median and p99 are {ours} ms, and the ledger's {tuple(map(round, theirs))}", flush=True)
        assert not is_timed or all(abs(one - other) <= other / 5 for one, other in zip(ours, theirs, strict=True))

    with stage.load.running():
        time_until(lambda it: it["level"] == "healthy" and it["wait"], "Healthy")
        seen.clear()
        with fault:
            named_s = time_until(lambda it: re.search(cause, it["cause"]), "Needs attention.*(Slow|Of the last)")
            since = len(seen)
            devnets.eventually(lambda: custody(devnet, "status", "--gateway", devnet.gateway, may_fail=True), re.compile(cause.lstrip("^")).search)
            watcher.shoot(f"slow-{name}")
            if is_timed:
                end = time.monotonic() + 15
                devnets.eventually(verdict, lambda _: time.monotonic() > end)
                compare("meanwhile", verdict()["wait"], lambda it: name != "overload" or it != busiest)
                if name == "overload":
                    compare("for the flood", devnet.get("waits")["flooding"], lambda it: it == busiest)
            during = seen[since:]
        cleared_s = time_until(lambda it: it["level"] == "healthy", "Healthy")
        print(f"{name}: named after {named_s:.1f} s, and cleared after {cleared_s:.1f} s", flush=True)
        if is_timed:
            assert all(re.search(cause, it["health"]["cause"]) for it in during), "the verdict flickers"
            said = {text for it in seen for text in [it["health"]["cause"], *(alarm["message"] for alarm in it["alarms"])]}
            print("\n".join(sorted({re.sub(r"\b\d[\d.]*", "N", f"    {text}")[:240] for text in said})))
            assert set(re.findall(r"\b[sbp]\d\b", " ".join(said))) <= set(scene.culprits.split())
            assert all(it["replicas"]["margin"] >= 0 and it["health"]["level"] == "warning" for it in during)
            assert not any(it["known"]["reserves"]["unattended"] for it in seen) and max(named_s, cleared_s) <= 15
            time.sleep(11)
            compare("afterwards", verdict()["wait"])


def calm(stage: Stage, seconds: int) -> None:
    """Prints each verdict that is not healthy, and fails if there was one."""
    devnet, raised, looks = stage.devnet, 0, 0
    with stage.load.running():
        devnet.until("alarms", lambda it: it["health"]["level"] == "healthy")
        began = time.monotonic()
        while (age := time.monotonic() - began) < seconds:
            health, looks = devnet.get("alarms")["health"], looks + 1
            raised += health["level"] != "healthy"
            if health["wait"] and (health["level"] != "healthy" or looks % 240 == 0):
                ours, theirs = (health["wait"]["p50_ms"], health["wait"]["p99_ms"]), stage.load.record(health["wait"])
                print(f"{age:.0f} s: {ours} against {tuple(map(round, theirs))}. {health['title']}: {health['cause']}", flush=True)
            time.sleep(0.5)
    print(f"calm: {raised} of {looks} verdicts in {seconds} s were not healthy")
    assert not raised


@contextlib.contextmanager
def staged(binary: Path, folder: Path) -> Iterator[Stage]:
    parameters = ["block_interval_ms=1000", "confirmation_depth=2", "pool_coins=1000"]
    options = ["--signers=7", "--coins=1000", *(f"--set={it}" for it in parameters)]
    with devnets.running(binary, *options) as devnet, watching(devnet, folder) as watcher:
        try:
            yield Stage(devnet, watcher)
        finally:
            for process in devnet.restarted.values():
                process.send_signal(signal.SIGKILL)


def check(binary: Path, folder: Path) -> None:
    with staged(binary, folder) as stage:
        for name in ["bitcoin-quick-blocks", "signers-flap", "replicas-flap"]:
            play(stage, name, False)


def main(binary: str, folder: str, *words: str) -> None:
    with staged(Path(binary).resolve(), Path(folder)) as stage:
        if words[:1] == ("calm",):
            for page in stage.watcher.pages.values():
                page.close()
            calm(stage, int(words[1]))
            return
        for name in words or SCENES:
            play(stage, name, True)


if __name__ == "__main__":
    main(*sys.argv[1:])
