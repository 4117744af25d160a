"""Runs bridge.py against a devnet, kills it at the worst moments, and checks its books. Usage: check.py CUSTODY

A proxy stands between the bridge and each gateway, so that the bridge needs no hooks for this.
"""

import collections
import contextlib
import http.server
import json
import os
import sqlite3
import subprocess
import sys
import threading
import time
from pathlib import Path

import devnet as devnets
import httpx
from embit import ec, networks, script

LIFETIME_S = 6
PARAMETERS = f"""block_interval_ms=250 confirmation_depth=3 grace_blocks=4 pool_coins=40 fee_cover_percent=125
    seasoning_blocks=6 request_lifetime_s={LIFETIME_S}"""
OPTIONS = ["--signers=4", "--spares=2", "--gateways=2", "--coins=60", *(f"--set={it}" for it in PARAMETERS.split())]
PATIENCE_S = 120


def eventually(what, look):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := look()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.1)
    return found


class Victim:
    """The bridge's process, which is started again whenever it is killed."""

    def __init__(self, folder, gateways):
        self.folder, self.urls = folder, [self.proxy(gateway) for gateway in gateways]
        # What happens to the bridge at its next requests, and how often each thing has happened.
        self.faults, self.seen, self.lock = collections.deque(), collections.Counter(), threading.Lock()
        # The pages that it has read, and the accounts whose statements lack the past.
        self.pages, self.newcomers = set(), set()
        # For how many more answers an account's statement begins after it has spent all that it had.
        self.gaps = collections.Counter()
        # The amounts of the requests that reach no gateway, and whether gateways say that the federation is halted.
        self.held_up, self.is_halted = set(), False
        self.start()

    def start(self):
        command = [sys.executable, "-B", Path(__file__).with_name("bridge.py"), self.folder, *self.urls]
        self.process = subprocess.Popen(command, env=os.environ | {"NO_PROXY": "127.0.0.1"})

    def kill(self, fault, down_s=0, loses_database=False, meanwhile=lambda: None):
        with self.lock:
            self.seen[fault] += 1
            assert self.process.poll() is None, "the bridge has crashed"
            self.process.kill()
            self.process.wait()
            for file in list(self.folder.glob("bridge.db*")) if loses_database else []:
                file.unlink(missing_ok=True)
            meanwhile()
            time.sleep(down_s)
            self.start()

    def swap_database(self):
        """Puts the database aside, and puts back the one that was there."""
        aside, back = self.folder / "aside", self.folder / "back"
        aside.mkdir(exist_ok=True)
        aside.rename(back)
        aside.mkdir()
        for source, target in ((self.folder, aside), (back, self.folder)):
            for file in list(source.glob("bridge.db*")):
                file.rename(target / file.name)
        back.rmdir()

    def relay(self, gateway, method, path, body):
        """The answer to one call, or None to hang up."""
        if method == "POST" and self.held_up and json.loads(body)["amount"] in self.held_up:
            return httpx.Response(502, text="Bad Gateway")
        fault = self.faults.popleft() if method == "POST" and self.faults else None
        if fault == "killed before sending":
            return self.kill(fault)
        if fault == "down until it expires unsent":
            return self.kill(fault, LIFETIME_S + 1)
        if fault == "database lost while a request is on its way":
            self.kill(fault, loses_database=True)
            time.sleep(2)
        answer = httpx.request(method, gateway + path, content=body, trust_env=False)
        if method == "POST":
            self.seen[answer.json().get("code", "accepted")] += 1
        elif path.startswith("/v1/quote") and answer.status_code != 200:
            self.seen["quote: " + answer.json()["code"]] += 1
        if fault == "killed before the answer":
            return self.kill(fault)
        if fault == "database put aside before the answer":
            assert answer.json()["code"] == "insufficient_balance", answer.text
            self.held_up.add(json.loads(body)["amount"])
            return self.kill(fault, meanwhile=self.swap_database)
        if fault == "down until it would have expired":
            return self.kill(fault, LIFETIME_S + 1)
        if fault == "answer lost":
            self.seen[fault] += 1
            return httpx.Response(502, text="Bad Gateway")
        if fault == "killed as the answer arrives":
            threading.Timer(0.002, self.kill, [fault]).start()
        if "after=" in path and answer.json().get("items") and (path not in self.pages):
            self.pages.add(path)
            threading.Timer(0.002, self.kill, ["killed as a page arrives"]).start()
        if "/statement" in path and self.gaps[path.split("/")[3]] and answer.status_code == 200:
            self.gaps[path.split("/")[3]] -= 1
            return httpx.Response(200, json=answer.json() | {"history_after": 1, "opening_balance": 0, "items": []})
        if path == "/v1/status" and self.is_halted and answer.status_code == 200:
            return httpx.Response(200, json=answer.json() | {"halted": True})
        if "/statement" in path and path.split("/")[3] in self.newcomers and answer.status_code == 200:
            return httpx.Response(200, json=answer.json() | {"history_after": 1})
        return answer

    def proxy(self, gateway):
        victim = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                with contextlib.suppress(OSError, httpx.HTTPError):
                    if answer := victim.relay(gateway, self.command, self.path, body):
                        self.send_response(answer.status_code)
                        self.end_headers()
                        self.wfile.write(answer.content)

            do_POST = do_GET

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://127.0.0.1:{server.server_port}"

    def rows(self, query):
        with self.lock, contextlib.closing(sqlite3.connect(self.folder / "bridge.db")) as db:
            try:
                return db.execute(query).fetchall()
            except sqlite3.OperationalError:  # Its tables do not exist yet.
                return []


class Story:
    def __init__(self, devnet):
        self.devnet, self.folder, self.orders = devnet, devnet.folder / "bridge", []
        keys = {user: ec.PrivateKey(os.urandom(32)) for user in ("alice", "bob", "carol")}
        keys["founder"] = ec.PrivateKey(devnet.accounts[0].secret)  # It has an opening balance.
        self.accounts = {user: key.xonly().hex() for user, key in keys.items()}
        self.secrets = {user: key.secret.hex() for user, key in keys.items()}
        self.folder.mkdir()
        self.write_users()
        (self.folder / "orders.jsonl").touch()
        self.bridge = Victim(self.folder, devnet.manifest()["gateways"])

    def give_key(self, user):
        key = ec.PrivateKey(os.urandom(32))
        self.accounts[user], self.secrets[user] = key.xonly().hex(), key.secret.hex()

    def write_users(self):
        (self.folder / "users.json").write_text(json.dumps(self.secrets))

    def shown_address(self):
        notes = self.bridge.rows("SELECT value FROM notes WHERE name = 'deposit_address'")
        return notes and json.loads(notes[0][0])["address"]

    def deposit(self, user, amount, address):
        coin = {"script": script.address_to_scriptpubkey(address).data.hex(), "amount": amount}
        memo = {"script": "6a234c4c01" + self.accounts[user], "amount": 0}
        return self.devnet.ledger("sim_pay", [coin, memo], True)["txid"]

    def await_entry(self, cause):
        eventually(cause, lambda: self.bridge.rows(f"SELECT 1 FROM entries WHERE cause LIKE '{cause}%'"))

    def order(self, user, amount, to=None, ends="paid"):
        to = to or script.p2wpkh(ec.PrivateKey(os.urandom(32)).get_public_key()).address(networks.NETWORKS["regtest"])
        self.orders.append({"user": self.accounts[user], "to": to, "amount": amount, "ends": ends})
        with open(self.folder / "orders.jsonl", "a") as file:
            print(json.dumps(self.orders[-1]), file=file)

    def await_orders(self, *states):
        done = f"SELECT 1 FROM orders WHERE state IN {('paid', 'failed', *states)}"
        eventually("the orders", lambda: len(self.bridge.rows(done)) == len(self.orders))

    def release(self, txid, members):
        """Has these members' custodians vote to release a held deposit."""
        net = self.devnet.folder / "net"

        def motion(*words):
            command = [self.devnet.binary, "motion", *words, "--json"]
            run = subprocess.run(command, cwd=net, capture_output=True, text=True)
            assert run.returncode == 0, run.stderr
            return json.loads(run.stdout)

        eventually("its move", lambda: self.devnet.get(f"deposits?txid={txid}")["items"][0]["releasable"])
        id = motion("new", "release", f"{txid}:0", "--out=late.motion")["id"]
        for member in members:
            key = [f"--key=custodians/{member}.key", "--passphrase-file=custodians/passphrase"]
            motion("approve", "late.motion", f"--id={id}", f"--out={member}.approval", *key)
        motion("submit", *(f"{member}.approval" for member in members))

    def play(self):
        devnet, faults, accounts = self.devnet, self.bridge.faults, self.accounts
        old = eventually("an address", self.shown_address)
        self.await_entry("deposit " + self.deposit("alice", 5_000_000, old))
        # Bob could pay this by the time that the database is lost.
        self.order("bob", 45_000, ends="failed")
        self.await_orders()
        self.deposit("bob", 3_000_000, old)
        # Each of these meets a transfer and a withdrawal. The first orders also wait for seasoning.
        for fault in ("killed before sending", "killed before the answer", "answer lost", "killed as the answer arrives"):
            for to in (accounts["carol"], None):
                faults.append(fault)
                self.order("alice", 100_000 + len(self.orders), to)
                self.await_orders("accepted")

        devnet.custody("rotate", "--members=s3-s6")
        for fault in ("down until it would have expired", "down until it expires unsent"):
            faults.append(fault)
            self.order("carol", 20_000 + len(self.orders))
            self.await_orders("accepted")
        for user in accounts:
            self.order(user, 30_000)
        self.order("alice", 10**12, ends="failed")
        self.order("alice", 1, ends="failed")
        self.order("alice", 30_000, self.accounts["alice"], ends="failed")  # No quote can tell, so it is signed and refused.
        self.order("alice", 30_000, "no address", ends="failed")

        new = eventually("the new address", lambda: self.shown_address() != old and self.shown_address())
        eventually("the retirement", lambda: devnet.get("epochs")["items"][0]["state"] == "retired")
        late, timely = self.deposit("bob", 700_000, old), self.deposit("carol", 900_000, new)
        self.await_entry(f"deposit {timely}")
        eventually("the late deposit", lambda: devnet.get(f"deposits?txid={late}&status=held")["items"])
        # The bridge has read past it once it has booked a later one.
        self.await_entry("deposit " + self.deposit("carol", 800_000, new))
        assert not self.bridge.rows(f"SELECT 1 FROM entries WHERE cause LIKE 'deposit {late}%'")
        self.release(late, ["s3", "s4", "s5"])
        self.await_entry(f"deposit {late}")

        devnet.signal(["g1"], 9)
        devnet.gateway = devnet.manifest()["gateways"][1]
        self.order("bob", 40_000, accounts["alice"])
        self.order("bob", 50_000)
        self.await_orders()
        self.await_entry("transfer 4")

        self.order("alice", 2**63, ends="failed")
        self.order("alice", "much", ends="failed")
        self.order("alice", 30_000, "1" * 100_000, ends="failed")
        faults.append("database lost while a request is on its way")
        self.order("bob", 60_000)
        self.await_orders()

        # The bridge has read past this user's deposit before it hears of the user.
        self.give_key("dave")
        early = self.deposit("dave", 600_000, new)
        eventually("its credit", lambda: devnet.get(f"deposits?txid={early}")["items"])
        self.await_entry("deposit " + self.deposit("carol", 500_000, new))
        self.write_users()
        self.order("dave", 70_000, devnets.RECIPIENT.upper())
        self.await_orders()
        self.check()

        # Nothing then ties this user's name to the account that has paid the order.
        accounts["dave, before"] = accounts["dave"]
        self.give_key("dave")
        self.write_users()
        self.await_entry("deposit " + self.deposit("dave", 400_000, new))
        self.bridge.gaps[accounts["founder"]] = 3
        self.bridge.kill("database lost after a change of key", loses_database=True)
        self.order("dave", 80_000)
        self.await_orders()
        self.deposit_without_memos(new)
        self.order_too_early()
        self.deposit_for_a_waiting_order(new)
        self.put_back_an_old_refusal(new)
        self.start_without_the_past()
        self.halt()
        self.order("alice", 0, ends="failed")
        self.await_orders()

    def deposit_without_memos(self, common):
        """The bridge gets money of its own, and opens an address for each user, one of whom has never had any."""
        for user in ("bridge", "erin"):
            self.give_key(user)
            self.bridge.newcomers.add(self.accounts[user])
        self.bridge.faults.extend(["killed before sending", "killed before the answer", "down until it expires unsent"])
        self.write_users()
        self.deposit("bridge", 1_000_000, common)

        def shown():
            notes = self.bridge.rows("SELECT value FROM notes WHERE name = 'deposit_address'")
            users = json.loads(notes[0][0])["users"] if notes else {}
            return len(users) == len(self.secrets) and users

        addresses = eventually("an address for each user", shown)
        coins = [{"script": script.address_to_scriptpubkey(it).data.hex(), "amount": 200_000} for it in addresses.values()]
        txid = self.devnet.ledger("sim_pay", coins, True)["txid"]
        self.await_entry(f"deposit {txid}")
        credited = self.bridge.rows(f"SELECT user FROM entries WHERE cause LIKE 'deposit {txid}%' ORDER BY cause")
        assert credited == [(account,) for account in addresses], credited
        assert len(self.devnet.get("addresses")["items"]) == len(addresses), "an address was opened twice"
        fees = "SELECT 1 FROM entries WHERE cause LIKE 'address_opened %'"
        eventually("the fees in its own statement", lambda: len(self.bridge.rows(fees)) == len(addresses))
        self.order("erin", 90_000)
        self.await_orders()
        # Only the first of these lets her pay the second.
        self.bridge.faults.append("killed before sending")
        self.order("founder", 1_000_000, self.accounts["erin"])
        self.order("erin", 700_000)
        self.await_orders()

    def order_too_early(self):
        """Each second order is refused while the first is on its way, and payable after it."""
        stranger = self.accounts["a stranger"] = ec.PrivateKey(os.urandom(32)).xonly().hex()
        all_she_has = self.devnet.get(f"accounts/{self.accounts['erin']}")["balance"]
        for payee, second, refusal in (
            (self.accounts["erin"], ("erin", all_she_has), "insufficient_balance"),
            (stranger, ("founder", 600, stranger), "quote: dust"),
        ):
            before = self.bridge.seen[refusal]
            self.bridge.held_up.add(123_456)
            self.order("founder", 123_456, payee)
            self.order(*second)
            eventually(refusal, lambda: self.bridge.seen[refusal] > before)  # noqa: B023
            self.bridge.held_up.clear()
            self.await_orders()

    def deposit_for_a_waiting_order(self, address):
        """An order that a deposit has made payable waits no longer for an earlier one."""
        self.bridge.held_up.add(123_457)
        self.order("founder", 123_457, self.accounts["erin"])
        self.order("erin", 2_000_000)
        its_row = f"SELECT 1 FROM orders WHERE number = {len(self.orders) - 1} AND "
        eventually("its refusal", lambda: self.bridge.rows(its_row + "result = 'insufficient_balance'"))
        self.deposit("erin", 3_000_000, address)
        eventually("the payable order", lambda: self.bridge.rows(its_row + "state IN ('accepted', 'paid')"))
        self.bridge.held_up.clear()
        self.await_orders()

    def put_back_an_old_refusal(self, address):
        """An old database holds a refused request for an order that another request has paid since."""
        fault = "database put aside before the answer"
        self.bridge.faults.append(fault)
        self.order("erin", self.devnet.get(f"accounts/{self.accounts['erin']}")["balance"])
        eventually("its refusal", lambda: self.bridge.seen[fault])
        self.await_entry("deposit " + self.deposit("erin", 1_000_000, address))
        self.bridge.held_up.clear()
        self.await_orders()
        self.bridge.kill("old database put back", meanwhile=self.bridge.swap_database)
        self.await_orders()
        assert not (self.folder / "failed" / str(len(self.orders) - 1)).exists(), "a paid order has failed"

    def start_without_the_past(self):
        """At first no gateway has the lines for the addresses that the bridge has paid for. Only its statement shows them."""
        self.bridge.newcomers.remove(self.accounts["bridge"])
        self.bridge.gaps[self.accounts["bridge"]] = 4
        self.bridge.kill("database lost while no gateway has the past", loses_database=True)
        self.await_orders()
        eventually("the past", lambda: not self.bridge.gaps[self.accounts["bridge"]])

    def halt(self):
        eventually("an address", self.shown_address)
        self.bridge.is_halted = True
        eventually("no address in a halt", lambda: not self.shown_address())
        self.bridge.is_halted = False
        eventually("an address after it", self.shown_address)

    def check(self):
        """The ledger and the federation's balances are the judges, and not the bridge's own account of things."""
        assert self.bridge.rows("SELECT state FROM orders ORDER BY number") == [(it["ends"],) for it in self.orders]
        failed = {str(number) for number, order in enumerate(self.orders) if order["ends"] == "failed"}
        assert {file.name for file in (self.folder / "failed").iterdir()} == failed
        paid = [order for order in self.orders if order["ends"] == "paid"]
        transfers = [(it["user"], it["to"], it["amount"]) for it in paid if len(it["to"]) == 64]
        assert [(it["account"], it["to"], it["amount"]) for it in self.devnet.get("transfers")["items"]] == transfers
        withdrawals = [order for order in paid if len(order["to"]) != 64]
        assert len(self.devnet.get("withdrawals")["items"]) == len(withdrawals)
        taken = {it["txid"]: it["hex"] for it in self.devnet.ledger("sim_submissions", 0, 10_000) if it["accepted"]}
        for order in withdrawals:
            output = order["amount"].to_bytes(8, "little") + script.address_to_scriptpubkey(order["to"].lower()).serialize()
            assert sum(transaction.count(output.hex()) for transaction in taken.values()) == 1, order

        differences = "SELECT name FROM notes WHERE name LIKE 'difference %' AND value = 0"
        reconciled = {(f"difference {self.accounts[user]}",) for user in self.secrets}
        eventually("the statements", lambda: reconciled <= set(self.bridge.rows(differences)))
        books = dict(self.bridge.rows("SELECT user, SUM(amount) FROM entries GROUP BY user"))
        assert books == {key: self.devnet.get(f"accounts/{key}")["balance"] for key in self.accounts.values()}
        seen = self.bridge.seen
        assert not self.bridge.faults and all(seen[it] for it in ("expired", "quote: dust", "bad_destination", "killed as a page arrives")), seen
        print(f"{len(transfers)} transfers and {len(withdrawals)} withdrawals, each paid once; the books are right")
        print(dict(seen))


def check_an_earlier_database(folder):
    """An earlier version of the example named a debit after its order, so this one would book it again."""
    folder.mkdir()
    (folder / "orders.jsonl").touch()
    with contextlib.closing(sqlite3.connect(folder / "bridge.db")) as db, db:
        db.execute("CREATE TABLE entries (cause TEXT PRIMARY KEY, user TEXT, amount INTEGER)")
        db.execute("INSERT INTO entries VALUES ('order 0', 'alice', -50000)")
    command = [sys.executable, "-B", Path(__file__).with_name("bridge.py"), folder]
    run = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert run.returncode == 1 and "an earlier version" in run.stderr, run.stderr


def main(binary):
    with devnets.running(binary, *OPTIONS) as devnet:
        # The bridge imports this.
        generator = Path(sys.executable).with_name("openapi-python-client")
        schema = devnet.folder / "openapi.json"
        schema.write_text(json.dumps(devnets.call(f"{devnet.gateway}/openapi.json")))
        options = ["--meta=none", "--fail-on-warning", f"--path={schema}", f"--output-path={devnet.folder}/custody_api"]
        subprocess.run([generator, "generate", *options], check=True)
        os.environ["PYTHONPATH"] = str(devnet.folder)

        check_an_earlier_database(devnet.folder / "earlier")
        story = Story(devnet)
        try:
            story.play()
            story.check()
        finally:
            with story.bridge.lock:
                story.bridge.process.kill()
                story.bridge.process.wait()


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
