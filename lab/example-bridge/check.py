"""Runs bridge.py against a devnet through a handover, kills it at the worst moments, and lies to it. Usage: check.py CUSTODY

A proxy stands between the bridge and each gateway, so that the bridge needs no hooks for this. The first one lies.
"""

import collections
import contextlib
import http.server
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

import devnet as devnets
import httpx
from devnet import Devnet, eventually
from embit import ec, networks, script

PARAMETERS = "block_interval_ms=250 confirmation_depth=3 grace_blocks=4 pool_coins=40 fee_cover_percent=125 seasoning_blocks=6"
OPTIONS = ["--signers=4", "--spares=2", "--gateways=2", "--coins=60", *(f"--set={it}" for it in PARAMETERS.split())]
FAULTS = ["killed before sending", "killed before the answer", "killed while a request is on its way", "answer lost"]
NO_DEPOSIT = "ab" * 32


class Victim:
    """The bridge's process. Whenever it is killed, it loses all its results and is started again."""

    def __init__(self, folder: Path, gateways: list[str]) -> None:
        self.folder, self.urls = folder, [self.proxy(url, lies=not index) for index, url in enumerate(gateways)]
        self.faults, self.seen, self.lock = collections.deque[str](), collections.Counter[str](), threading.Lock()
        self.start()

    def start(self) -> None:
        command = [sys.executable, "-B", str(Path(__file__).with_name("bridge.py")), str(self.folder), *self.urls]
        self.process = subprocess.Popen(command, process_group=0)

    def stop(self) -> None:
        assert self.process.poll() is None, "the bridge has crashed"
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def kill(self, fault: str) -> None:
        with self.lock:
            self.stop()
            shutil.rmtree(self.folder / "results", ignore_errors=True)
            self.start()
            self.seen[fault] += 1

    def relay(self, gateway: str, path: str, body: bytes) -> httpx.Response | None:
        """An honest gateway's answer, or None to hang up."""
        with self.lock:
            fault = self.faults.popleft() if body and self.faults else ""
        if fault in ("killed before sending", "killed while a request is on its way"):
            self.kill(fault)
            if fault == "killed before sending":
                return None
            time.sleep(2)
        answer = httpx.request("POST" if body else "GET", gateway + path, content=body, trust_env=False, timeout=10)
        self.seen[answer.json().get("code", "fine")] += 1
        if fault == "killed before the answer":
            self.kill(fault)
        self.seen["answer lost"] += fault == "answer lost"
        return None if fault else answer

    def lie(self, gateway: str, path: str, body: bytes) -> httpx.Response:
        """It drops every request, calls every order paid, lists a false deposit, and doubles every credit."""
        if body:
            return httpx.Response(200, json=json.loads(body) | {"status": "accepted", "sequence": 0, "fee": 1, "position": 1})
        parts, asked = path.split("?")[0].split("/"), path
        if parts[2] == "orders":
            asked = f"/v1/orders/{parts[3]}/0"
        if parts[2:4] == ["proof", "deposits"] and (mints := sorted((self.folder / "mints").glob("*"))) and NO_DEPOSIT in path:
            asked = path.replace(f"{NO_DEPOSIT}/0", mints[0].name.replace(":", "/"))
        answer = httpx.get(gateway + asked, trust_env=False, timeout=10)
        it = answer.json()
        if answer.status_code == 200 and parts[2] == "orders":
            it["request"]["terms"]["order"] = int(parts[4])
            self.seen["an order called paid"] += 1
        if it.get("credit"):
            it["credit"]["amount"] *= 1 if asked != path else 2
            self.seen["a false deposit proven by another's proof" if asked != path else "a credit doubled"] += 1
        if parts[2] == "deposits" and it.get("items"):
            it["items"].append(it["items"][0] | {"txid": NO_DEPOSIT, "vout": 0})
        return httpx.Response(answer.status_code, json=it)

    def proxy(self, gateway: str, lies: bool) -> str:
        respond = self.lie if lies else self.relay

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                with contextlib.suppress(OSError, httpx.HTTPError):
                    if answer := respond(gateway, self.path, body):
                        self.send_response(answer.status_code)
                        self.end_headers()
                        self.wfile.write(answer.content)

            do_POST = do_GET

            def log_message(self, *_: object) -> None:
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://127.0.0.1:{server.server_port}"


class Story:
    def __init__(self, devnet: Devnet) -> None:
        """The account's own key stays with its owner, as the one approver."""
        self.devnet, self.folder = devnet, devnet.folder / "bridge"
        self.orders: list[tuple[Any, str]] = []
        self.deposits: dict[str, int] = {}
        self.folder.mkdir()
        shutil.copy(devnet.folder / "net/genesis.toml", self.folder)
        (self.folder / "passphrase").touch(0o600)
        (self.folder / "passphrase").write_text("a passphrase for this test")
        (self.folder / "orders.jsonl").touch()
        self.account, spender = self.owner("new", "--out=account.key")["key"], ec.PrivateKey(os.urandom(32))
        self.deposit(0, 20_000_000)
        devnet.until(f"accounts/{self.account}", lambda it: it["available"])
        keys = f'spender = "hex:{spender.xonly().hex()}"\napprovers = ["hex:{self.account}"]'
        (self.folder / "policy.toml").write_text(f"{keys}\nquorum = 1\ndelay_s = 0\ndaily_limit = 10000000")
        self.owner("policy", "policy.toml", "--request=policy.request")
        (self.folder / "bridge.json").write_text(json.dumps({"account": self.account, "spender": spender.secret.hex()}))
        self.bridge = Victim(self.folder, devnet.manifest()["gateways"])

    def owner(self, *words: str) -> Any:
        command = ["custody", "account", *words, f"--gateway={self.devnet.gateway}", "--passphrase-file=passphrase", "--json"]
        return json.loads(subprocess.run(command, cwd=self.folder, stdout=subprocess.PIPE, check=True).stdout)

    def deposit(self, number: int, amount: int) -> None:
        address = self.devnet.until(f"addresses/{number}")["address"] if number else self.devnet.until("status")["deposit_address"]
        coin = {"script": script.address_to_scriptpubkey(address).data.hex(), "amount": amount}
        memo = [] if number else [{"script": "6a234c4c01" + self.account, "amount": 0}]
        self.deposits[self.devnet.ledger("sim_pay", [coin, *memo], True)["txid"]] = number

    def order(self, order: object, ends: str = "done") -> int:
        self.orders.append((order, ends))
        with open(self.folder / "orders.jsonl", "a") as file:
            print(json.dumps(order), file=file)
        return len(self.orders) - 1

    def burn(self, amount: int, ends: str = "done") -> int:
        to = script.p2wpkh(ec.PrivateKey(os.urandom(32)).get_public_key()).address(networks.NETWORKS["regtest"])
        return self.order({"to": to, "amount": amount}, ends)

    def files(self, folder: str) -> dict[str, Any]:
        with self.bridge.lock:
            return {file.name: json.loads(file.read_text()) for file in (self.folder / folder).glob("*")}

    def results(self) -> list[Any]:
        results = eventually(lambda: self.files("results"), lambda it: len(it) == len(self.orders))
        return [results[str(number)] for number in range(len(self.orders))]

    def play(self) -> None:
        self.order({"open": "alice"})
        alice = self.results()[0]["sequence"]
        self.deposit(alice, 3_000_000)
        eventually(lambda: self.files("mints"), lambda it: len(it) == 2)

        # Without blocks the handover cannot end before the faults have.
        self.devnet.ledger("sim_mining", 0)
        self.devnet.custody("rotate", "--members=s3-s6")
        for fault in FAULTS:
            self.bridge.faults.append(fault)
            for _ in range(6):
                self.burn(100_000 + len(self.orders))
            eventually(lambda fault=fault: self.bridge.seen[fault], bool)
        assert self.devnet.until("status")["rotation"]
        self.devnet.ledger("sim_mining", 250)
        self.order({"to": devnets.RECIPIENT.upper(), "amount": 70_000})
        junk: list[object] = [{"to": "no address", "amount": 30_000}, {"to": devnets.RECIPIENT, "amount": "much"}, [], {"to": 1}]
        for line in junk:
            self.order(line, "malformed")
        dust = self.burn(400, "closed")
        eventually(lambda: self.bridge.seen["dust"], bool)
        self.owner("close-orders", str(dust), str(dust), "--request=close.request")
        # Any accepted request can take a number, as a stolen spender's would.
        theft = [f"--to={devnets.RECIPIENT}", "--amount=5000", f"--order={len(self.orders)}", f"--approvers={self.account}"]
        self.owner("withdraw", *theft, "--request=theft.request")
        self.burn(50_000, "taken by a thief")
        self.devnet.until("epochs", lambda it: it["items"][0]["state"] == "retired")
        self.deposit(alice, 900_000)
        self.results()

        # Its earlier requests live for ten minutes, which is longer than this waits.
        self.bridge.kill("killed at rest")
        self.burn(60_000)

    def check(self) -> None:
        """The ledger and the federation's lists are the judges, and not the bridge's own account of things."""
        results = self.results()
        assert [it["result"] for it in results] == [ends for _, ends in self.orders], results
        burns = [(order, it) for (order, ends), it in zip(self.orders, results, strict=True) if ends == "done" and "to" in order]
        listed = self.devnet.until("withdrawals", lambda it: all(each["status"] == "settled" for each in it["items"]))["items"]
        assert len(listed) == len(burns) + 1, "only the theft is no burn"
        taken = {it["txid"]: it["hex"] for it in self.devnet.ledger("sim_submissions", 0, 10_000) if it["accepted"]}
        for order, result in burns:
            paid = (order["amount"] - result["fee"]).to_bytes(8, "little")
            output = paid + script.address_to_scriptpubkey(order["to"].lower()).serialize()
            assert sum(transaction.count(output.hex()) for transaction in taken.values()) == 1, order
        assert len(self.devnet.until("addresses")["items"]) == 1

        mints = eventually(lambda: self.files("mints"), lambda it: len(it) >= len(self.deposits))
        credits = self.devnet.until(f"deposits?account={self.account}")["items"]
        due = {f"{it['txid']}:0": (self.deposits[it["txid"]], it["amount"] - it["fee"]) for it in credits}
        assert {name: (it["number"], it["amount"]) for name, it in mints.items()} == due
        lies = ["an order called paid", "a credit doubled", "a false deposit proven by another's proof"]
        assert all(self.bridge.seen[it] for it in FAULTS + lies), self.bridge.seen
        print(f"{len(burns)} burns are each paid once, and {len(mints)} deposits minted: {dict(self.bridge.seen)}")


def main(binary: Path) -> None:
    with devnets.running(binary, *OPTIONS) as devnet:
        # The bridge imports this.
        generator = Path(sys.executable).with_name("openapi-python-client")
        schema = devnet.folder / "openapi.json"
        schema.write_text(json.dumps(devnets.call(f"{devnet.gateway}/openapi.json")))
        options = ["--meta=none", "--fail-on-warning", f"--path={schema}", f"--output-path={devnet.folder}/custody_api"]
        subprocess.run([generator, "generate", *options], check=True)
        (devnet.folder / "custody").symlink_to(binary)
        os.environ |= {"PYTHONPATH": str(devnet.folder), "PATH": f"{devnet.folder}:{os.environ['PATH']}"}
        os.environ |= {"NO_PROXY": "127.0.0.1", "CUSTODY_WORK_FACTOR": "4"}

        story = Story(devnet)
        try:
            story.play()
            story.check()
        finally:
            with story.bridge.lock:
                story.bridge.stop()


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
