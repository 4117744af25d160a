"""The commands, devnet.json, the HTTP API and the ledger's RPC, held to their documented names, shapes and codes."""

import base64
import contextlib
import http.client
import json
import os
import random
import re
import select
import signal
import socket
import subprocess
import time
import tomllib
import urllib.error
import urllib.parse
import urllib.request
from math import ceil
from pathlib import Path

import bitcoin
from clients import Account, uuid7

HOSTS = {"127.0.0.2": "ledger g1 b1 b2 s1 s2 p1".split(), "127.0.0.3": "g2 b3 b4 s3 s4 s5 s6".split()}
PARAMETERS = """confirmation_depth=2 grace_blocks=5 withdrawal_fee=777 batch_interval_ms=50 phase_deadline_ms=60000
    request_lifetime_s=300 block_interval_ms=250 block_timing=exponential block_vbytes=900000""".split()
FIGURES = """correct sent refused wait_p50_ms wait_p99_ms wait_max_ms worst_5s_p99_ms mined_p99_blocks
    overhead_vbytes_per_withdrawal keygen_s sweep_s handover_s coins_swept signer_cpu_s peak_signer_rss_mib"""
FIELDS = {
    "status": "federation_id position epoch deposit_address settled_height withdrawal_fee halted rotation",
    "epochs": "position items",
    "ceremonies": "position items",
    "deposits?after=&status=": "position items next",
    "reserves": "position",
}
EPOCH = "epoch state members threshold group_key address activated_at last_grace_height"


def has(value, fields):
    return isinstance(value, dict) and set(fields.split()) <= set(value)


def fetch(url, body=None, headers=None):
    """The status, the content type and the body."""
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"content-type": "application/json", **(headers or {})})
    try:
        answer = urllib.request.urlopen(request, timeout=60)
    except urllib.error.HTTPError as error:
        answer = error
    except OSError:
        return 0, None, None
    kind, text = answer.headers.get_content_type(), answer.read().decode()
    return answer.status, kind, json.loads(text) if "json" in kind else text


def until(probe):
    deadline = time.monotonic() + 120
    while not (result := probe()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


class Interface:
    def __init__(self, binary, folder):
        self.binary, self.folder, self.net = binary, folder, folder / "net"
        self.rng, self.results = random.Random(), []
        self.account = Account(self.rng)

    def expect(self, what, holds, seen=""):
        self.results.append(bool(holds))
        print(f"  ok    {what}" if holds else f"  FAIL  {what}: {str(seen)[:700]}", flush=True)

    def custody(self, words, code=0):
        """Runs a command with --json, and expects this exit code, and one JSON value unless it fails."""
        command = [self.binary, *words.split(), "--json"]
        self.ran = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=600)
        try:
            result = json.loads(self.ran.stdout)
        except ValueError:
            result = None
        holds = self.ran.returncode == code and (result is not None or (code and not self.ran.stdout))
        self.expect(f"`custody {words[:70]}` exits with {code}", holds, (self.ran.returncode, self.ran.stderr[-500:]))
        return result

    def get(self, path, gateway=0):
        return fetch(f"{self.manifest['gateways'][gateway]}/v1/{path}")[2] or {}

    def rpc(self, method, *params):
        url = urllib.parse.urlsplit(self.manifest["ledger"])
        login = {"authorization": "Basic " + base64.b64encode(f"{url.username}:{url.password}".encode()).decode()}
        answer = fetch(f"http://{url.hostname}:{url.port}", {"id": 1, "method": method, "params": params}, login)[2]
        return answer["error"]["code"] if answer["error"] else answer["result"]

    def probe(self, node, path):
        return fetch(f"http://{node['host']}:{node['metrics_port']}{path}")[0]

    def usage(self):
        for words in ("nonsense", "audit", "devnet init x --signers many", "devnet init x --set nonsense=1"):
            self.custody(words, 2)
        self.custody("devnet init x --signers 6 --threshold 4", 2)
        self.custody("audit --genesis absent.toml", 1)
        text = subprocess.run([self.binary, "devnet", "up", "--help"], capture_output=True, text=True).stdout
        self.expect("--help gives the defaults", all(each.split("=")[0] + "=" in text for each in PARAMETERS), text)

    def init(self):
        # A file from before there were sponsors lists none. It then runs beside the ledger.
        hosts = "".join(f"{name},{host}\n" for host, names in HOSTS.items() for name in names if name != "p1")
        files = {"hosts": hosts, "coins": "100000000\n" * 40, "balances": f"{self.account.key},5000000\n"}
        for name, text in files.items():
            (self.folder / name).write_text(text)
        # Other devnets use 127.0.0.1, and ports above 20,000.
        base = self.rng.randrange(10_000, 19_000)
        words = f"""devnet init net --signers 4 --threshold 3 --spares 2 --replicas 4 --gateways 2 --hosts hosts
            --base-port {base} --coins-file coins --balances-file balances --set {" --set ".join(PARAMETERS)}"""
        self.custody(" ".join(words.split()))
        self.manifest = json.loads((self.net / "devnet.json").read_text())
        self.nodes = {node["name"]: node for node in self.manifest["nodes"]}
        nodes, genesis = self.nodes.values(), (self.net / self.manifest["genesis"]).read_bytes()
        fields = all(has(node, "name role host ports metrics_port data_dir command pid") for node in nodes)
        self.expect("devnet.json has its fields", fields and has(self.manifest, "ledger gateways"), self.manifest)
        self.expect(
            "the id is the genesis file's hash", self.manifest["federation_id"] == bitcoin.sha256(genesis).hex()
        )
        self.expect("the roles", {node["role"] for node in nodes} == {"ledger", "bulletin", "signer", "gateway", "sponsor"})
        self.expect("--hosts places nodes", all(node["name"] in HOSTS[node["host"]] for node in nodes))
        self.expect("--base-port", min(port for node in nodes for port in node["ports"]) == base)
        self.expect("init starts nothing", not any(self.probe(node, "/healthz") for node in nodes))
        configs = {node["command"][-1]: self.net / node["data_dir"] for node in nodes}
        is_apart = all(
            tomllib.loads((self.net / path).read_text()) and not any(data.glob("*")) for path, data in configs.items()
        )
        self.expect("each node has a TOML config, and nothing in its data folder", is_apart)

    def bundles(self):
        """The nodes run from their hosts' bundles, and the original folder drives them."""
        for host, names in HOSTS.items():
            self.custody(f"devnet bundle net --host {host} --out {host}")
            copied = {path.read_bytes() for path in (self.folder / host).rglob("*") if path.is_file()}
            keys = [*self.net.rglob("*.key"), *self.net.rglob("passphrase")]
            owners = {path.parent.name for path in keys if path.read_bytes() in copied}
            self.expect(
                "a bundle has its nodes' keys and no other", owners == {n for n in names if n[0] in "bsp"}, owners
            )
        for host in HOSTS:
            self.custody(f"devnet up {host}")
        self.custody("devnet fund net")
        self.custody("devnet fund net")
        for path in ("/healthz", "/readyz", "/metrics"):
            everyone = until(lambda: all(self.probe(node, path) == 200 for node in self.nodes.values()))
            self.expect(f"{path} on every node", everyone)
        books = self.get("reserves")
        self.expect("funding twice pays once", 3_990_000_000 < books["assets"] <= 4_000_000_000, books)

    def reads(self):
        for path, fields in FIELDS.items():
            self.expect(f"/v1/{path}", has(self.get(path), fields), self.get(path))
        status, (epoch,) = self.get("status"), self.get("epochs")["items"]
        self.expect("a new federation's status", (status["rotation"], status["withdrawal_fee"]) == (None, 777), status)
        self.expect(
            "an active epoch", has(epoch, EPOCH) and (epoch["state"], epoch["last_grace_height"]) == ("active", None)
        )
        self.expect("an unknown account has 0", self.get(f"accounts/{Account(self.rng).key}")["balance"] == 0)
        gateway = self.manifest["gateways"][0]
        for path in ("/nothing", "/v1/nothing", f"/v1/withdrawals/{self.account.key}/{uuid7(self.rng, 0)}"):
            self.expect(f"{path[:16]} is 404", fetch(gateway + path)[:2] == (404, "application/problem+json"))
        self.expect("the schema", "/v1/withdrawals" in fetch(gateway + "/openapi.json")[2]["paths"])
        self.expect("the dashboard", fetch(gateway + "/")[:2] == (200, "text/html"))
        with urllib.request.urlopen(f"{gateway}/v1/events?after={epoch['activated_at']}", timeout=60) as stream:
            first = json.loads(next(line for line in stream if line.startswith(b"data:"))[5:])
            is_stream = stream.headers.get_content_type() == "text/event-stream"
        self.expect("events come after the position", is_stream and first["position"] > epoch["activated_at"], first)

    def limits(self):
        url = urllib.parse.urlsplit(self.manifest["gateways"][1])
        self.mute = socket.create_connection((url.hostname, url.port), timeout=60)
        with contextlib.ExitStack() as stack:

            def stream():
                connection = stack.enter_context(contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=60)))
                connection.request("GET", f"/v1/events?after={2**40}")
                return connection.getresponse()

            streams = [stream() for _ in range(513)]
            self.expect("a gateway holds 512 streams", [each.status for each in streams] == [200] * 512 + [503])
            is_busy = streams[-1].status == 503 and json.load(streams[-1])["code"] == "busy"
            self.expect("the next is `busy`, with Retry-After", is_busy and streams[-1].getheader("retry-after"))
            self.expect("and reads go on", has(self.get("status", 1), "epoch"))
        self.expect("closed streams make room", until(lambda: self.opens_a_stream(url.netloc)))

    def opens_a_stream(self, address):
        with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
            connection.request("GET", "/v1/events")
            return connection.getresponse().status == 200

    def mute_connection(self):
        """It has been open since `limits`, so little of its 30 s is left to wait for."""
        with self.mute:
            is_closed = select.select([self.mute], [], [], 60)[0] and not self.mute.recv(1)
        self.expect("a connection that says nothing is closed", is_closed)

    def secrets(self):
        files = [
            path for host in HOSTS for name in ("*.key", "passphrase") for path in (self.folder / host).rglob(name)
        ]
        self.expect("key files are private", files and not any(path.stat().st_mode & 0o077 for path in files))
        manifests = [json.loads((self.folder / host / "devnet.json").read_text()) for host in HOSTS]
        pids = {node["pid"] for manifest in manifests for node in manifest["nodes"]} - {None}
        limits = [re.search(r"Max core file size +0 +0 ", Path(f"/proc/{pid}/limits").read_text()) for pid in pids]
        self.expect("no node can dump its core", len(pids) == len(self.nodes) and all(limits), pids)

    def request(self, amount=50_000, age_s=0, account=None, to=None, max_fee=None):
        id, (address, script, _) = (
            uuid7(self.rng, (time.time() - age_s) * 1000),
            to or bitcoin.random_destination(self.rng),
        )
        return (account or self.account).sign(self.manifest["federation_id"], id, address, script, amount, max_fee)

    def post(self, body):
        return fetch(self.manifest["gateways"][1] + "/v1/withdrawals", body)

    def withdrawals(self):
        good = self.request()
        answer = until(lambda: (answer := self.post(good))[0] != 503 and answer)
        self.expect("200", answer[0] == 200 and (answer[2]["status"], answer[2]["sequence"]) == ("accepted", 0), answer)
        path = "withdrawals/{account}/{id}".format(**good)
        self.expect("it settles", until(lambda: self.get(path).get("status") == "settled"))
        self.expect("with its output", has(self.get(path), "position sequence txid vout"), self.get(path))
        balance = self.get(f"accounts/{self.account.key}")["balance"]
        self.expect("the account pays amount and fee", balance == 5_000_000 - 50_777, balance)
        future_script = bitcoin.segwit_address(2, bytes(32)), b"\x52\x20" + bytes(32), 0
        cases = {
            "no JSON": (b"{", 400),
            "no fields": ({}, 400),
            "a megabyte": (b" " * 2**20, 400),
            "a negative amount": ({**good, "amount": -1}, 400),
            "a fractional amount": ({**good, "amount": 1.5}, 400),
            "an id of version 4": ({**good, "id": good["id"][:14] + "4" + good["id"][15:]}, 400),
            "a key off the curve": ({**good, "account": "ff" * 32}, 400),
            "a short signature": ({**good, "signature": "00"}, 400),
            "no address": ({**good, "address": "nowhere"}, 400),
            "an unknown account": (self.request(account=Account(self.rng)), 400),
            "an unknown account, expired": (self.request(account=Account(self.rng), age_s=400), 400),
            "nothing": (self.request(amount=0), 422, "dust"),
            "a satoshi too much": (self.request(amount=balance - 776), 422, "insufficient_balance"),
            "2^64 - 1": (self.request(amount=2**64 - 1), 422, "insufficient_balance"),
            "witness version 2": (self.request(to=future_script), 422, "bad_destination"),
            "an old id": (self.request(age_s=400), 422, "expired"),
            "an id from the future": (self.request(age_s=-400), 503),
        }
        for name, (body, status, *code) in cases.items():
            answer = until(lambda: ((answer := self.post(body))[0] != 503 or status == 503) and answer)
            is_problem = (
                answer and answer[:2] == (status, "application/problem+json") and has(answer[2], "type title code")
            )
            self.expect(f"{name} is {status}", is_problem and code in ([], [answer[2]["code"]]), answer)
        everything = self.request(amount=balance - 777)
        answers = [self.post(everything) for _ in range(2)]
        self.expect(
            "an emptied account's answer stands", [each[2].get("sequence") for each in answers] == [1, 1], answers
        )

    def ledger(self):
        script = bitcoin.taproot_script(bytes.fromhex(self.get("epochs")["items"][0]["group_key"]))
        outputs, nobody = [{"script": script.hex(), "amount": 9_000}], bitcoin.segwit_address(0, bytes(20))
        self.rpc("sim_mining", 0)
        kept = self.rpc("sim_pay", outputs, False)
        txid, raw = kept["txid"], kept["hex"]
        self.expect(
            "sim_pay builds",
            bitcoin.transaction(raw).outputs[0] == (9_000, script) and txid not in self.rpc("getrawmempool"),
        )
        self.expect("testmempoolaccept", self.rpc("testmempoolaccept", [raw])[0]["allowed"])
        self.expect(
            "sendrawtransaction", self.rpc("sendrawtransaction", raw) == txid and txid in self.rpc("getrawmempool")
        )
        self.expect("getmempoolentry", has(self.rpc("getmempoolentry", txid), "vsize fees depends"))
        self.expect("getmempoolinfo", has(self.rpc("getmempoolinfo"), "size bytes mempoolminfee"))
        self.rpc("sim_evict", [txid])
        self.expect("sim_evict, and -5", self.rpc("getmempoolentry", txid) == -5)
        self.expect("submitpackage", self.rpc("submitpackage", [raw])["package_msg"] == "success")
        (tip,) = self.rpc("generatetoaddress", 1, nobody)
        self.expect("gettxout", self.rpc("gettxout", txid, 0)["confirmations"] == 1)
        self.expect("-27 and -22", [self.rpc("sendrawtransaction", each) for each in (raw, "00")] == [-27, -22])
        self.expect("-8 and -32601", (self.rpc("getblockhash", 10**6), self.rpc("nonsense")) == (-8, -32601))
        self.rpc("invalidateblock", tip)
        self.expect("invalidateblock", self.rpc("getblockheader", tip)["confirmations"] == -1)
        self.rpc("reconsiderblock", tip)
        self.expect("reconsiderblock, waitfornewblock", self.rpc("waitfornewblock", 10)["hash"] == tip)
        self.rpc("sim_fee_market", 20, 0.5)
        self.expect("sim_fee_market moves the estimate", self.rpc("estimatesmartfee", 2)["feerate"] == 0.0002)
        self.rpc("sim_fee_market", 0, 0)
        rows = self.rpc("sim_submissions", 0, 10_000)
        self.expect("sim_submissions", all(has(row, "index unix_us user txid hex accepted reason") for row in rows))
        self.expect("from 0, rejected ones too", rows[0]["index"] == 0 and any(not row["accepted"] for row in rows))
        self.rpc("sim_mining", 250)
        (held,) = until(lambda: self.get("deposits?status=held")["items"])
        self.expect(
            "a deposit", has(held, "txid vout amount account epoch height status") and held["reason"] == "no_memo"
        )
        self.expect("deposits by status", self.get("deposits?status=credited")["items"] == [])

    def rotations(self):
        """One member of the new committee is down, so the ceremony waits."""
        home = self.folder / "127.0.0.3"
        (node,) = [node for node in json.loads((home / "devnet.json").read_text())["nodes"] if node["name"] == "s5"]
        os.kill(node["pid"], signal.SIGKILL)
        self.custody("devnet rotate net --members s2-s4,s5 --parent 7", 1)
        self.custody("devnet rotate net --members s2-s99", 2)
        self.custody("devnet rotate net --members s2-s4,s5 --threshold 3 --min-ready 4 --parent 0")
        rotation = until(lambda: self.get("status")["rotation"])
        self.expect("status shows the rotation", has(rotation, "epoch phase") and rotation["epoch"] == 1, rotation)
        self.custody("devnet abort net")
        self.expect("and null once it has aborted", until(lambda: self.get("status")["rotation"] is None))
        ceremony = self.get("ceremonies")["items"][-1]
        self.expect(
            "an aborted ceremony is listed", ceremony["phase"] == "aborted" and has(ceremony, "counted excluded ready")
        )
        self.custody("devnet abort net", 1)
        self.expect("nothing restarts a killed node", not self.probe(node, "/healthz"))
        quiet = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        restarted = subprocess.Popen([self.binary, *node["command"]], cwd=home, **quiet)
        self.expect("its command does", until(lambda: self.probe(node, "/readyz") == 200))
        return restarted

    def bench(self):
        report = self.custody("bench handover --attach net --rate 10 --replace 1 --seed 5")
        self.expect("its figures", has(report, FIGURES) and report["correct"] and report["sent"] > 0, report)
        last_line = self.ran.stderr.splitlines()[-1]
        self.expect("its last line", re.fullmatch(r"worst_5s_p99_ms=[0-9.]+ sweep_s=[0-9.]+", last_line), last_line)
        report = self.custody("bench handover --steady 2 --signers 4 --coins 200 --depositors 100")
        self.expect("its figures", has(report, FIGURES) and report["correct"], report)
        self.custody("demo")
        report = self.custody("bench signing --signers 7 --threshold 5")
        self.expect("its figures", has(report, "signature_cpu_ms keygen_cpu_ms_per_member"), report)

    def deep_reorganisation(self):
        fork = self.get("status")["settled_height"] - 2
        self.rpc("invalidateblock", self.rpc("getblockhash", fork + 1))
        self.expect("a deep reorganisation halts", until(lambda: self.get("status")["halted"]))
        answer = self.post(self.request())
        self.expect("and requests are undecided", answer[0] == 503, answer)
        self.custody(f"devnet vote net resume --height {fork}")
        self.expect(
            "until a vote",
            until(lambda: (now := self.get("status"))["settled_height"] > fork + 5 and not now["halted"]),
        )

    def audit(self):
        genesis = "--genesis net/" + self.manifest["genesis"]
        self.expect(
            "the audit has the API's epochs", self.custody(f"audit {genesis}")["epochs"] == self.get("epochs")["items"]
        )
        until_position = self.get("epochs")["items"][0]["activated_at"]
        self.custody(f"log export {genesis} --out log.bin --until {until_position}")
        report = self.custody(f"audit {genesis} --log log.bin")
        self.expect(
            "--until", report["ok"] and (report["position"], len(report["epochs"])) == (until_position, 1), report
        )
        data = bytearray((self.folder / "log.bin").read_bytes())
        data[len(data) // 2] ^= 1
        (self.folder / "log.bin").write_bytes(data)
        self.expect("a flipped bit fails it", self.custody(f"audit {genesis} --log log.bin", 1)["ok"] is False)

    def prices(self):
        """On a devnet of its own, where payouts pay 14.5 sat/vB."""
        words = "--signers 4 --gateways 2 --coins-file coins --balances-file balances --set block_interval_ms=250"
        self.custody(f"devnet up priced {words} --set fee_cover_percent=150")
        self.manifest = json.loads((self.folder / "priced" / "devnet.json").read_text())
        self.rpc("sim_fee_market", 10, 0.5)
        to = bitcoin.random_destination(self.rng)
        path, price = f"quote?amount=50000&address={to[0]}", 1000 + (ceil(14.5 * (124 + 9 + len(to[1]))) + 240) * 150 // 100
        until(lambda: self.get(path).get("fee") == price)
        quote = self.get(path)
        self.expect("the quote is the documented price", quote["fee"] == price < quote["max_fee"], quote)

        def decided(request):
            return until(lambda: (answer := self.post(request))[0] != 503 and answer)

        for max_fee in (None, price - 1):
            status, _, body = decided(self.request(to=to, max_fee=max_fee))
            self.expect("422 fee_too_low", (status, body["code"], body["price"]) == (422, "fee_too_low", price), body)
        good = self.request(to=to, max_fee=quote["max_fee"])
        self.expect("a signed max_fee", decided(good)[0] == 200)
        self.expect("the withdrawal's fee", self.get("withdrawals/{account}/{id}".format(**good), 1)["fee"] == price)
        vault, memo = "5120" + self.get("epochs")["items"][0]["group_key"], "6a234c4c01" + self.account.key
        self.rpc("sim_pay", [{"script": vault, "amount": 60_000}, {"script": memo, "amount": 0}], True)
        (deposit,) = until(lambda: self.get("deposits", 1)["items"])
        self.expect("the deposit's fee", (deposit["amount"], deposit["fee"]) == (60_000, 50 * 58 * 150 // 100), deposit)
        account, left = self.get(f"accounts/{self.account.key}", 1), 5_010_000 - price - deposit["fee"]
        self.expect("the account pays both", account["balance"] == account["available"] == left, account)
        self.expect("and the audit agrees", self.custody("audit --genesis priced/" + self.manifest["genesis"])["ok"])

    def transfers(self):
        """On the devnet with prices. The profile `amended` has all that depends on load."""
        payee, origin = Account(self.rng).key, self.manifest["gateways"][0]
        quote = self.get(f"quote?amount=60000&address={payee}")
        request = self.request(60_000, to=(payee, bytes.fromhex("6a234c4c01" + payee), 0), max_fee=quote["max_fee"])
        for path, body in (("withdrawals", request), ("transfers", self.request())):
            status, _, problem = fetch(f"{origin}/v1/{path}", body)
            self.expect(f"the other kind at /v1/{path}", (status, problem["code"]) == (400, "bad_address"), problem)
        _, _, told = until(lambda: (answer := fetch(origin + "/v1/transfers", request))[0] != 503 and answer)
        self.expect("a transfer to hex costs its quote", (told.get("sequence"), told.get("fee")) == (0, quote["fee"]), told)
        self.expect("its payee can spend it", self.get(f"accounts/{payee}")["available"] == 60_000)
        for account in (payee, self.account.key):
            listed = [item["id"] for item in self.get(f"transfers?account={account}")["items"]]
            self.expect("both accounts list it", listed == [request["id"]], listed)

    def disbursement(self):
        payee = Account(self.rng).key
        words = f"devnet vote priced disburse --account {bitcoin.bech32('ll', [], bytes.fromhex(payee))} --amount"
        self.custody(f"{words} {self.get('reserves')['assets']}", 1)
        self.custody(f"{words} 70000")
        self.expect("the reserve pays the account", until(lambda: self.get(f"accounts/{payee}")["balance"] == 70_000))
        books = self.get("reserves")
        owed = books["balances"] + books["held"]["amount"] + books["unsettled"]["amount"]
        self.expect("and the books still add up", books["assets"] == owed + books["reserve"], books)

    def amendments(self):
        for setting in ("confirmation_depth=9", "nonsense=1", "fee_cover_percent=151"):
            self.custody(f"motion new amend --set {setting} --genesis priced/genesis.toml --out no.motion", 1)
        self.custody("devnet amend priced --set withdrawal_fee=2000")
        status = until(lambda: (status := self.get("status")).get("volume") == 1 and status) or {}
        self.expect("only the good one took effect", status.get("withdrawal_fee") == 2000, status)
        self.expect("the audit reads both volumes", self.custody("audit --genesis priced/genesis.toml")["ok"])

    def down_and_up(self):
        epochs = self.get("epochs")["items"]
        for host in HOSTS:
            self.custody(f"devnet down {host}")
        self.expect("down stops every node", not any(self.probe(node, "/healthz") for node in self.nodes.values()))
        for host in HOSTS:
            self.custody(f"devnet up {host}")
        self.expect("and keeps their data", until(lambda: self.get("epochs").get("items") == epochs))


def report(binary, folder):
    run, restarted = Interface(binary, folder), None
    try:
        for step in (run.usage, run.init, run.bundles, run.secrets, run.reads, run.limits, run.withdrawals, run.ledger):
            step()
        restarted = run.rotations()
        for step in (run.bench, run.deep_reorganisation, run.audit, run.mute_connection, run.down_and_up, run.prices):
            step()
        run.transfers()
        run.disbursement()
        run.amendments()
    finally:
        for host in [*HOSTS, "priced"]:
            subprocess.run([binary, "devnet", "down", folder / host], capture_output=True)
        if restarted:
            restarted.kill()
    print(f"{sum(run.results)} passed, {run.results.count(False)} failed")
    return all(run.results)
