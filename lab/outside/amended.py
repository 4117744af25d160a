"""The usual faults, while accounts transfer, the brake acts, amendments replace replicas, and the old log is pruned."""

import asyncio
import itertools
import json
import random
import shutil

import bulletin
from bitcoin import bech32, random_destination
from clients import KINDS, Account, path_for, uuid7
from devnet import now_ms, say, until
from priced import Priced, Shoppers
from scenario import Scenario, decided

LIMIT, MIN_DEPOSIT = 60_000_000, 36_580
TRANSFERS = {"transfer": 16, "opening": 2, "thin": 2, "spendthrift": 4, "oneself": 1, "nobody": 1, "shared_id": 3}
NOT_A_KEY = "00" * 31 + "05"
ANY_FEE = 2**64 - 1
SAMPLE = 120  # The requests whose proofs are fetched at the end, from each gateway.


def name_of(key):
    return bech32("ll", [], bytes.fromhex(key))


class Traders(Shoppers):
    """They also pay one another, and one of them withdraws more than the outflow limit allows."""

    kinds = KINDS | TRANSFERS | {"whale": 4}

    def requests(self, kind, rng):
        if kind in KINDS:
            return super().requests(kind, rng)
        federation, id = self.net.manifest["federation_id"], uuid7(rng, now_ms())
        address, script, _ = random_destination(rng)
        if kind == "whale":
            amount = rng.choice([LIMIT // 4, LIMIT // 4 + 1, LIMIT // 2, rng.randrange(LIMIT // 20, LIMIT // 4)])
            return [(self.rich[0].sign(federation, id, address, script, amount, ANY_FEE), script)]
        account, payee = rng.choice(self.rich), rng.choice(self.accounts).key
        amount = rng.choice([rng.randrange(1, 100_000), rng.randrange(30_000, 3_000_000)])
        match kind:
            case "opening" | "thin":
                self.accounts.append(Account(rng))
                payee = self.accounts[-1].key
                amount = MIN_DEPOSIT if kind == "opening" else rng.choice([0, MIN_DEPOSIT - 1])
            case "spendthrift":  # Much of its credit is young.
                account = rng.choice([each for each in self.newcomers if each.key in self.funded] or self.poor)
            case "oneself":
                payee = account.key
            case "nobody":
                payee = NOT_A_KEY
        memo = bytes.fromhex("6a234c4c01" + payee)
        pairs = [(account.sign(federation, id, name_of(payee), memo, amount, *self.offer(rng)), memo)]
        if kind == "shared_id":
            pairs.insert(rng.randrange(2), (account.sign(federation, id, address, script, 50_000, ANY_FEE), script))
        return pairs

    def send(self, kind, request, script):
        super().send("conflict" if kind == "shared_id" else kind, request, script)

    async def ask_for_proof(self, number, gateway, final=False):
        """Of a request's fate, or with no `number` of the active key."""
        path = "/v1/proof" if number is None else "/v1/proof/{account}/{id}".format(**self.sent[number])
        answer = await self.net.fetch(self.net.gateways[gateway] + path)
        return self.net.record("proof", request=number, gateway=gateway, final=final, **answer)

    async def ask_for_proofs(self, gateway):
        while True:
            await asyncio.sleep(0.5)
            number = self.routes.randrange(len(self.sent)) if self.sent and self.routes.random() < 0.75 else None
            await self.ask_for_proof(number, gateway)


class Amended(Priced):
    settings = ["seasoning_blocks=4", "fee_cover_percent=125", f"min_deposit={MIN_DEPOSIT}"]
    settings += [f"outflow_limit={LIMIT}", "outflow_window_s=6"]
    whale_percent = 0
    spare_replicas = 2  # With 3f + 1 replicas, that leaves f as it is.
    clients_class = Traders

    async def ordeal(self, tasks):
        others = [self.clients.ask_for_quotes(gateway) for gateway in self.gateways]
        others += [self.clients.ask_for_proofs(gateway) for gateway in self.gateways]
        others += [self.clients.ask_for_heads(spare) for spare in self.replicas()[self.options.replicas :]]
        others = [tasks.create_task(each) for each in [*others, self.move_the_market(), self.audit_for_ever()]]
        await Scenario.ordeal(self, tasks)
        for task in others:
            task.cancel()
        await asyncio.wait(others)
        await self.net.rpc("sim_fee_market", 0, 0)

    def replicas(self):
        return json.loads((self.net.folder / "replicas.json").read_text())

    async def insist(self, *words, test=lambda _: True):
        """A command may fail while nodes do."""

        async def works():
            row = await self.net.custody(*words)
            return row["code"] == 0 and test(row["out"]) and row

        return (await until(" ".join(map(str, words[:2])), works))["out"]

    async def activate(self, epoch):
        """The first handover is paused half way, and the second begins during a pause by those who leave."""
        if epoch == 1:
            await self.amend(1, "--set", "withdrawal_fee=1700", "--members", ",".join(self.committee(1)))
            await super().activate(epoch)
            voters = await self.pause()
            await asyncio.sleep(3)
            await self.vote(voters, "--withdraw")
            await self.release()
        elif epoch == 2:
            await self.amend(2, "--set", "withdrawal_fee=600", "--set", f"outflow_limit={LIMIT * 4 // 3}")
            await self.archive()
            await self.pause()
            await super().activate(epoch)
            await asyncio.sleep(1)
            await self.vote(self.committee(epoch)[::-1][: self.clients.epochs[-1]["threshold"]], "--withdraw")
            await self.bookmark()
            await asyncio.sleep(5)
        else:
            await super().activate(epoch)

    async def amend(self, volume, *words):
        """Each amendment also replaces the oldest replica."""
        net, export = self.net, self.net.folder / "so-far.log"
        replicas = f"b{volume + 1}-b{volume + self.options.replicas}"

        async def is_open():
            # A command that failed may yet have carried its motion, so only the log can tell.
            await net.custody("devnet", "amend", net.folder, "--replicas", replicas, *words)
            self.faults.cue.set()
            await asyncio.sleep(1)
            export.unlink(missing_ok=True)
            await self.insist("log", "export", "--genesis", net.genesis, "--out", export)
            net.namespaces = [part.namespace for part in bulletin.parts(export.read_bytes())]
            return len(net.namespaces) > volume

        await until(f"volume {volume}", is_open)
        say(f"volume {volume} is open")

    async def pause(self):
        """First one member too few votes, and then one more."""
        epoch = self.clients.epochs[-1]
        voters = epoch["members"][: len(epoch["members"]) - epoch["threshold"] + 1]
        await self.vote(voters[:-1])
        await asyncio.sleep(1)
        await self.vote(voters[-1:])
        say("paused")
        return voters

    async def vote(self, members, *words):
        async def cast(names):
            for home in (self.net.folder / name for name in names):
                files = "--config", home / "config.toml", "--passphrase-file", home / "passphrase"
                await self.insist("pause", *files, *words)

        await asyncio.gather(*(cast(members[first::8]) for first in range(8)))

    async def release(self):
        """One motion, voted as docs/operating.md says, credits every held deposit that it can, coinbases aside."""
        net, heir, epoch = self.net, Account(self.rng), self.clients.epochs[-1]
        motion, custodians = net.folder / "release.motion", net.folder / "custodians"
        genesis = "--genesis", net.genesis

        async def releasable():
            page = await net.fetch(net.gateways[0] + "/v1/deposits?status=held&limit=500")
            items = page["body"]["items"] if page["status"] == 200 else []
            items = [each for each in items if each["releasable"] and each["reason"] != "coinbase"]
            return len(items) > 1 and [f"{each['txid']}:{each['vout']}={name_of(heir.key)}" for each in items]

        deposits = await until("held deposits", releasable)
        made = await self.insist("motion", "new", "release", *deposits, "--out", motion, *genesis)
        approvals = {net.folder / f"{name}.approval": name for name in epoch["members"][: epoch["threshold"]]}
        for approval, name in approvals.items():
            key = "--key", custodians / f"{name}.key", "--passphrase-file", custodians / "passphrase"
            await net.must("motion", "approve", motion, "--id", made["id"], *key, "--out", approval, *genesis)
        await self.insist("motion", "submit", *approvals, *genesis)
        self.clients.accounts.append(heir)
        say(f"{len(deposits)} deposits are released")

    async def archive(self):
        """Every replica is asked to prune before there is an archive, and again until it has pruned all that it may."""
        net, finished = self.net, len(self.net.namespaces) - 1

        async def prune(name, goal):
            words = "log", "prune", "--config", net.folder / name / "config.toml"
            out = await self.insist(*words, test=lambda out: out["first_kept"] >= goal)
            net.record("pruning", node=name, archived=goal, **out)

        async def is_saved():
            await self.insist("log", "archive", "--genesis", net.genesis)
            return len(list(net.folder.glob("archive/volume-*.log"))) == finished

        await asyncio.gather(*(prune(name, 0) for name in net.names("bulletin")))
        await until("the archive", is_saved)
        await asyncio.gather(*(prune(name, finished) for name in net.names("bulletin")))
        say("archived and pruned")

    async def bookmark(self):
        """As on a new machine, which has no archive. No node gets it before `finish`."""
        net, home = self.net, self.net.folder / "new-machine"
        home.mkdir()
        for file in (net.genesis, net.folder / "balances.bin"):
            shutil.copy(file, home)
        source = "http://{host}:{metrics_port}".format(**net.nodes[self.replicas()[-1]["name"]])
        key = self.clients.epochs[-1]["group_key"]
        await self.insist("log", "bookmark", "--genesis", home / net.genesis.name, "--from", source, "--key", key)
        say("bookmarked")

    async def audit(self):
        net = self.net
        words = "--genesis", net.genesis, "--progress", net.folder / "progress", "--ledger", net.manifest["ledger"]
        await net.custody("audit", *words, kind="audit")

    async def audit_for_ever(self):
        while True:
            await self.audit()
            await asyncio.sleep(4)

    async def finish(self, folder):
        net, rng = self.net, random.Random(f"{self.options.seed} sample")
        await self.audit()
        await self.list_transfers()
        for file in sorted(net.folder.glob("archive/volume-*.log")):
            net.record("archived", hex=file.read_bytes().hex())
        numbers = range(len(self.clients.sent))
        for number in rng.sample(numbers[: len(numbers) // 3], 8):
            words = (self.clients.sent[number][field] for field in ("account", "id"))
            row = await net.custody("log", "find", "--genesis", net.genesis, *words, kind="find")
            net.record("found", request=number, code=row["code"], out=row["out"])
        # By then every request has been decided or has expired, 10 s before.
        await asyncio.sleep((self.last_id_ms() + self.clients.lifetime_ms - now_ms()) / 1000 + 11)
        for gateway in self.gateways:
            for number in [None, *rng.sample(numbers, min(SAMPLE, len(numbers)))]:
                await self.clients.ask_for_proof(number, gateway, final=True)
        if not net.is_attached and (net.folder / "new-machine/bookmarks").exists():
            await self.forget()

    def last_id_ms(self):
        return max(int(request["id"].replace("-", "")[:12], 16) for request in self.clients.sent)

    async def list_transfers(self):
        query = "limit=50"
        for gateway in itertools.cycle(self.gateways):
            page = await self.read(f"/v1/transfers?{query}", gateway)
            if not page["body"]["items"]:
                return
            query = "limit=50&after={next}".format(**page["body"])

    async def forget(self):
        """A gateway starts from the bookmark, with no disk and no archive, and is sent every request again."""
        net, name, origin = self.net, self.net.names("gateway")[-1], self.net.gateways[-1]
        await net.end(name)
        net.wipe(name)
        (net.folder / "archive").rename(net.folder / "archive-elsewhere")
        (net.folder / "new-machine/bookmarks").rename(net.folder / "bookmarks")
        net.start(name)
        await until("a gateway to start from a bookmark", lambda: decided(net.fetch(origin + "/v1/status")))
        (bookmark,) = (net.folder / "bookmarks").iterdir()
        for number, request in enumerate(self.clients.sent):
            answer = await net.fetch(origin + path_for(request), request)
            net.record("recalled", request=number, bookmarked=int(bookmark.name.split("-")[0]), **answer)
