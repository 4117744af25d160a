"""A devnet and its depositors. It shares no code with the federation: it knows only the commands and the API."""

import base64
import contextlib
import hashlib
import json
import os
import random
import select
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from coincurve import PrivateKey

RECIPIENT = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
RECIPIENT_SCRIPT = bytes.fromhex("0014751e76e8199196d454941c45d1b3a323f1433bd6")
PORTS_PER_LOCK = 16
PATIENCE_S = 120
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(url, body=None, headers=None):
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers or {})
    try:
        with HTTP.open(request, timeout=30) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        return json.load(error)


def eventually(ask, test):
    """The first answer that passes the test."""
    deadline = time.monotonic() + PATIENCE_S
    while not test(answer := ask()):
        assert time.monotonic() < deadline, answer
        time.sleep(0.1)
    return answer


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Devnet:
    gateway: str

    def __init__(self, binary, folder):
        self.binary, self.folder = binary, folder
        self.accounts = [PrivateKey() for _ in range(20)]
        self.restarted = {}

    def custody(self, verb, *options):
        subprocess.run([self.binary, "devnet", verb, self.folder / "net", *options], check=True)

    def vote_to_pause(self, names, *options):
        for name in names:
            config = self.folder / "net" / name / "config.toml"
            subprocess.run([self.binary, "pause", "--config", config, *options], check=True)

    def manifest(self):
        return json.loads((self.folder / "net/devnet.json").read_text())

    def keep_ports(self, stack):
        """`devnet up` reserves ports only while it runs. Without these locks, another devnet could take a dead node's."""
        for slot in {port // PORTS_PER_LOCK for node in self.manifest()["nodes"] for port in node["ports"]}:
            lock = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            for tries_left in reversed(range(1_000)):
                try:
                    lock.bind(("127.0.0.1", slot * PORTS_PER_LOCK))
                    break
                except OSError:  # Another search for free ports may hold it for a moment.
                    assert tries_left, "another devnet has reserved our ports"
                    time.sleep(0.01)

    def signal(self, names, number):
        for node in self.manifest()["nodes"]:
            if node["name"] in names:
                os.kill(self.pid(node), number)

    def node(self, name):
        return next(node for node in self.manifest()["nodes"] if node["name"] == name)

    def pid(self, node):
        return self.restarted[node["name"]].pid if node["name"] in self.restarted else node["pid"]

    def kill(self, *names):
        """Returns once they have ended, and so let go of their ports and folders."""
        for name in names:
            process = os.pidfd_open(self.pid(self.node(name)))
            signal.pidfd_send_signal(process, signal.SIGKILL)
            assert select.select([process], [], [], PATIENCE_S)[0], f"{name} has not ended"
            os.close(process)

    def start(self, name, environment=None):
        """Returns once it listens. `devnet up` would wait until it is ready."""
        node, folder = self.node(name), self.folder / "net"
        with open(folder / name / "log", "a") as log:
            command = [self.binary, *node["command"]]
            self.restarted[name] = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log, env=environment)
        eventually(lambda: node["ports"][0], is_listening)

    @contextlib.contextmanager
    def paused(self, *names):
        self.signal(names, signal.SIGSTOP)
        try:
            yield
        finally:
            self.signal(names, signal.SIGCONT)

    def get(self, path):
        return call(f"{self.gateway}/v1/{path}")

    def until(self, path, test=bool):
        """The first answer that is from the present, and passes the test."""
        return eventually(lambda: self.get(path), lambda it: "code" not in it and it.get("caught_up", True) and test(it))

    def ledger(self, method, *params):
        url = urllib.parse.urlsplit(self.manifest()["ledger"])
        login = base64.b64encode(f"{url.username}:{url.password}".encode()).decode()
        body = {"id": 0, "method": method, "params": params}
        answer = call(f"http://{url.hostname}:{url.port}", body, {"Authorization": f"Basic {login}"})
        assert not answer.get("error"), answer
        return answer["result"]

    def request(self, key=None, amount=None):
        """A fresh, signed withdrawal request."""
        key, amount = key or random.choice(self.accounts), amount or random.randrange(10_000, 500_000)
        account = key.public_key_xonly.format()
        id = uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62))
        tag = hashlib.sha256(b"ledgerline/withdrawal/v1").digest()
        signed = self.federation_id + account + id.bytes + amount.to_bytes(8, "big") + RECIPIENT_SCRIPT
        signature = key.sign_schnorr(hashlib.sha256(tag + tag + signed).digest()).hex()
        return {"account": account.hex(), "id": str(id), "address": RECIPIENT, "amount": amount, "signature": signature}

    def withdraw(self, request):
        for _ in range(120):
            answer = call(f"{self.gateway}/v1/withdrawals", request)
            if answer["status"] != 503:
                break
            time.sleep(0.5)
        assert answer["status"] == "accepted", answer
        return request

    @contextlib.contextmanager
    def load(self, rate):
        """Withdraws all the while, and fails at the end unless every request was accepted."""
        stop, sent = threading.Event(), []

        def send(pool):
            while not stop.wait(random.expovariate(rate)):
                sent.append(pool.submit(self.withdraw, self.request()))

        with ThreadPoolExecutor(32) as pool:
            sender = pool.submit(send, pool)
            try:
                yield
            finally:
                stop.set()
                sender.result()
        for answer in sent:
            answer.result()


@contextlib.contextmanager
def running(binary, *options):
    with tempfile.TemporaryDirectory(prefix="custody-gateway-") as folder, contextlib.ExitStack() as stack:
        devnet = Devnet(binary, Path(folder))
        balances = devnet.folder / "balances.csv"
        balances.write_text("".join(f"{key.public_key_xonly.format().hex()},{5 * 10**9}\n" for key in devnet.accounts))
        try:
            devnet.custody("up", "--balances-file", balances, *options)
            devnet.keep_ports(stack)
            devnet.gateway = devnet.manifest()["gateways"][0]
            devnet.federation_id = bytes.fromhex(devnet.manifest()["federation_id"])
            yield devnet
        finally:
            devnet.custody("down")
