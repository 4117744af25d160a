"""A devnet as an outsider handles it: the `custody` command, devnet.json, signals and data folders."""

import asyncio
import contextlib
import json
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import aiohttp

PORTS_PER_LOCK = 16


def now_ms():
    return time.time() * 1000


def say(text):
    print(f"  {text}", file=sys.stderr, flush=True)


async def poll(probe, patience_s):
    """What `probe` gives, as soon as that is true, or None."""
    deadline = time.monotonic() + patience_s
    while not (result := await probe()) and time.monotonic() < deadline:
        await asyncio.sleep(0.2)
    return result or None


async def until(what, probe, patience_s=240):
    if result := await poll(probe, patience_s):
        return result
    raise TimeoutError(f"waited {patience_s} s for {what}")


@contextlib.asynccontextmanager
async def recording(folder):
    """An HTTP client, and a function that adds a row to the record."""
    with open(folder / "record.jsonl", "w") as file:

        def write(kind, **row):
            file.write(json.dumps({"kind": kind, **row}) + "\n")
            return row

        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), read_bufsize=2**22) as http:
            yield http, write


class Devnet:
    """Runs each node by its command in devnet.json, so that all are children whose exits can be seen."""

    is_attached = False
    command_s, fetch_s, rpc_s = None, 5, 120

    def __init__(self, binary, folder, http, record):
        self.binary, self.folder, self.http, self.record = binary, Path(folder), http, record
        self.processes, self.locks, self.environments = {}, [], {}

    async def custody(self, *words, kind="command", patience_s=None):
        sent, words = now_ms(), [str(word) for word in words]
        process = await asyncio.create_subprocess_exec(
            self.binary, *words, "--json", stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        try:
            out, err = await asyncio.wait_for(process.communicate(), patience_s or self.command_s)
        except TimeoutError:
            out, err = b"", b"timed out"
        finally:
            with contextlib.suppress(ProcessLookupError):  # It has ended.
                process.kill()
        result = {"code": process.returncode, "out": json.loads(out) if out.strip() else None, "err": err.decode()}
        return self.record(kind, words=words, sent=sent, received=now_ms(), **result)

    async def must(self, *words, patience_s=None):
        row = await self.custody(*words, patience_s=patience_s)
        if row["code"] != 0:
            raise RuntimeError(f"custody {' '.join(row['words'])}: {row['err']}")
        return row["out"]

    async def init(self, coins, opening, *options):
        coins_file, balances_file = self.folder.parent / "coins", self.folder.parent / "balances"
        coins_file.write_text("".join(f"{coin}\n" for coin in coins))
        balances_file.write_text("".join(f"{key},{amount}\n" for key, amount in opening.items()))
        await self.must("devnet", "init", self.folder, *options, "--coins-file", coins_file, "--balances-file", balances_file)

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

    def spawn(self, name, words, group=None):
        with open(self.folder / f"{name}.log", "ab") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            return subprocess.Popen([self.binary, *words], cwd=self.folder, group=group, env=self.environments.get(name), **streams)

    def start(self, name):
        self.processes[name] = self.spawn(name, self.nodes[name]["command"])

    def printed(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def send(self, name, number):
        self.processes[name].send_signal(number)

    async def end(self, name, number=signal.SIGKILL):
        process = self.processes[name]
        alive = process.poll() is None
        last_words = None if alive else self.printed(name)[-600:]
        self.record("life", node=name, alive=alive, last_words=last_words)
        process.send_signal(number)
        await asyncio.to_thread(process.wait, 120)

    def data(self, name):
        return self.folder / self.nodes[name]["data_dir"]

    def wipe(self, name):
        shutil.rmtree(self.data(name), ignore_errors=True)

    def close(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()

    async def fetch(self, url, body=None, timeout_s=None):
        """One HTTP exchange. Status 0 means that no answer came."""
        row = {"sent": now_ms(), "status": 0, "type": None, "body": None}
        try:
            method, timeout = "POST" if body else "GET", aiohttp.ClientTimeout(timeout_s or self.fetch_s)
            async with self.http.request(method, url, json=body, timeout=timeout) as answer:
                text = await answer.text()
                body = json.loads(text) if "json" in answer.content_type else text
                row.update(status=answer.status, type=answer.content_type, body=body)
        except (aiohttp.ClientError, TimeoutError):
            pass
        return {**row, "received": now_ms()}

    async def rpc(self, method, *params):
        if method == "sim_fee_market":
            self.record("market", rate=max([params[0], *params[2:]]), sent=now_ms())
        call = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
        answer = await self.fetch(self.manifest["ledger"], call, self.rpc_s)
        if answer["status"] != 200 or answer["body"].get("error"):
            raise RuntimeError(f"{method}: {answer}")
        return answer["body"]["result"]

    async def copy_submissions(self):
        index = 0
        while page := await self.rpc("sim_submissions", index, 500):
            index += len(page)
            for submission in page:
                self.record("submission", **submission)

    def metrics_url(self, name):
        return "http://{host}:{metrics_port}".format(**self.nodes[name])

    async def are_ready(self, names):
        probes = [self.fetch(self.metrics_url(name) + "/readyz") for name in names]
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
