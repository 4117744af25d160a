"""A devnet as an outsider handles it: the `custody` command, devnet.json, signals and data folders."""

import asyncio
import contextlib
import json
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import aiohttp

PORTS_PER_LOCK = 16


def now_ms():
    return time.time() * 1000


async def until(what, probe, patience_s=240):
    """Waits for `probe` to give something true, and returns that."""
    deadline = time.monotonic() + patience_s
    while not (result := await probe()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {patience_s} s for {what}")
        await asyncio.sleep(0.2)
    return result


class Devnet:
    """Runs each node by its command in devnet.json, so that all are children whose exits can be seen."""

    is_attached = False

    def __init__(self, binary, folder, http, record):
        self.binary, self.folder, self.http, self.record = binary, Path(folder), http, record
        self.processes, self.locks = {}, []

    async def custody(self, *words, kind="command"):
        sent, words = now_ms(), [str(word) for word in words]
        process = await asyncio.create_subprocess_exec(
            self.binary, *words, "--json", stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        try:
            out, err = await process.communicate()
        except asyncio.CancelledError:
            with contextlib.suppress(ProcessLookupError):  # It may have just ended.
                process.kill()
            raise
        result = json.loads(out) if out.strip() else None
        return self.record(kind, words=words, sent=sent, code=process.returncode, out=result, err=err.decode())

    async def must(self, *words):
        row = await self.custody(*words)
        if row["code"]:
            raise RuntimeError(f"custody {' '.join(row['words'])}: {row['err']}")
        return row["out"]

    async def init(self, *options):
        await self.must("devnet", "init", self.folder, *options)

    def load(self):
        self.manifest = json.loads((self.folder / "devnet.json").read_text())
        self.nodes = {node["name"]: node for node in self.manifest["nodes"]}
        self.genesis = self.folder / self.manifest["genesis"]
        self.gateways = self.manifest["gateways"]
        self.namespaces = [bytes.fromhex(self.manifest["federation_id"])]

    def keep_ports(self):
        """Other devnets and tests on this host would take a node's ports while it is down, but for these locks."""
        slots = {port // PORTS_PER_LOCK for node in self.nodes.values() for port in node["ports"]}
        for slot in slots:
            self.locks.append(socket.socket(type=socket.SOCK_DGRAM))
            with contextlib.suppress(OSError):  # Another search for free ports may hold it for a moment.
                self.locks[-1].bind(("127.0.0.1", slot * PORTS_PER_LOCK))

    async def found(self):
        self.keep_ports()
        for name in self.nodes:
            self.start(name)
        await self.must("devnet", "fund", self.folder)

    def names(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def start(self, name):
        with open(self.folder / f"{name}.log", "ab") as log:
            command = [self.binary, *self.nodes[name]["command"]]
            self.processes[name] = subprocess.Popen(
                command, cwd=self.folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def send(self, name, number):
        self.processes[name].send_signal(number)

    async def end(self, name, number=signal.SIGKILL):
        process = self.processes[name]
        alive = process.poll() is None
        last_words = None if alive else (self.folder / f"{name}.log").read_text(errors="replace")[-600:]
        self.record("life", node=name, alive=alive, last_words=last_words)
        process.send_signal(number)
        await asyncio.to_thread(process.wait, 120)

    def wipe(self, name):
        shutil.rmtree(self.folder / self.nodes[name]["data_dir"], ignore_errors=True)

    def close(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()

    async def fetch(self, url, body=None, timeout_s=5):
        """One HTTP exchange. Status 0 means that no answer came."""
        row = {"sent": now_ms(), "status": 0, "type": None, "body": None}
        try:
            method, timeout = "POST" if body else "GET", aiohttp.ClientTimeout(timeout_s)
            async with self.http.request(method, url, json=body, timeout=timeout) as answer:
                text = await answer.text()
                body = json.loads(text) if "json" in answer.content_type else text
                row.update(status=answer.status, type=answer.content_type, body=body)
        except (aiohttp.ClientError, TimeoutError):
            pass
        return {**row, "received": now_ms()}

    async def rpc(self, method, *params):
        call = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
        answer = await self.fetch(self.manifest["ledger"], call, timeout_s=120)
        if answer["status"] != 200 or answer["body"].get("error"):
            raise RuntimeError(f"{method}: {answer}")
        return answer["body"]["result"]

    async def are_ready(self, names):
        probes = [self.fetch("http://{host}:{metrics_port}/readyz".format(**self.nodes[name])) for name in names]
        return all(answer["status"] == 200 for answer in await asyncio.gather(*probes))


class Attached(Devnet):
    """A devnet that `--init` has made, whose nodes someone else starts and breaks. None is ours to touch."""

    is_attached = True

    async def init(self, *options):
        pass

    async def found(self):
        await self.must("devnet", "fund", self.folder)

    def names(self, role):
        return []
