"""The first step: load, rotations and faults on a new devnet, written down. It judges nothing."""

import asyncio
import contextlib
import functools
import hashlib
import itertools
import json
import random
import re
import shlex
import tomllib
import traceback

from bitcoin import random_destination
from clients import Clients, path_of, uuid7
from devnet import Attached, Devnet, now_ms, recording, say, until
from faults import Faults
from miner import Miner
from numbered import Openers

# Short, so that most requests have expired by the time they are sent once more.
LIFETIME_S = 20


async def record(scenario, options, folder):
    async with recording(folder) as (http, write):
        net = (Attached if options.attach else Devnet)(options.custody, folder / "net", http, write)
        with contextlib.closing(net):
            play = scenario(options, net)
            await (play.init(folder) if options.init else play.play(folder))


async def decided(exchange):
    answer = await exchange
    return answer["status"] not in (0, 503) and answer


class Scenario:
    settings = ["pool_coins=2000"]  # Further genesis parameters.
    whale_percent = 18  # Of the vault. That is more than 165 coins hold, once they have been cut into pieces.
    spare_replicas = 0
    clients_class = Clients

    def __init__(self, options, net):
        self.options, self.net = options, net
        self.clients = self.clients_class(net, options.seed, LIFETIME_S)
        self.miner = Miner(net, self.clients, options.seed, options.depth, options.block_ms)
        self.faults = Faults(net, self.miner, options.seed)
        self.openers = Openers(net, self.clients, self.miner, options.seed)
        self.opens_addresses = options.profile not in ("hostile", "lean")
        self.gateways = range(options.gateways)

    async def play(self, folder):
        await self.found(folder)
        mining = asyncio.create_task(self.miner.run())
        failure = None
        try:
            await self.storm()
            await self.calm()
        except Exception:  # What went before is still worth checking.
            failure = traceback.format_exc()
        async with self.miner.lock:
            if mining.done():
                mining.result()
            mining.cancel()
        self.net.record("ending", failure=failure)
        await self.collect(folder, settled=not failure)

    def owed(self, assets):
        """The opening balances of the rich. What is left is the reserve, and the poor's."""
        return assets * 8 // 10

    def prepare(self):
        """Runs before any node has started."""

    async def init(self, folder):
        """Returns the opening balances."""
        options, rng = self.options, random.Random(f"{self.options.seed} money")
        coins = [100_000 + int(rng.lognormvariate(16, 1.5)) for _ in range(options.coins)]
        opening = {account.key: self.owed(sum(coins)) // len(self.clients.rich) for account in self.clients.rich}
        opening |= {account.key: 150_000 for account in self.clients.poor}
        if self.whale_percent:
            opening[self.clients.giant.key] = sum(coins) * self.whale_percent // 100
        words = f"""--signers {options.signers} --spares {options.replace * options.rotations}
            --replicas {options.replicas} --spare-replicas {self.spare_replicas} --gateways {options.gateways}
            --set confirmation_depth={options.depth}
            --set block_interval_ms={options.block_ms} --set request_lifetime_s={LIFETIME_S}
            --set phase_deadline_ms={options.phase_ms} --set snapshot_interval={options.signers * 100}""".split()
        words += [word for setting in self.settings for word in ("--set", setting)]
        words += shlex.split(options.devnet)
        await self.net.init(coins, opening, *words)
        return opening

    async def found(self, folder):
        options, opening = self.options, await self.init(folder)
        self.net.load()
        self.prepare()
        await self.net.found()
        setup = {"profile": options.profile, "seed": options.seed, "attached": self.net.is_attached}
        self.net.record("setup", **setup, genesis=self.net.genesis.read_text(), opening=opening)
        await self.miner.take_over()
        await until("the first address", lambda: self.clients.learn_epochs(0))
        say("funded")

    async def storm(self):
        replicas = tomllib.loads(self.net.genesis.read_text())["replicas"]
        async with asyncio.TaskGroup() as tasks:
            load = [tasks.create_task(self.clients.read(gateway)) for gateway in self.gateways]
            load += [tasks.create_task(self.clients.ask_who_may_leave(gateway)) for gateway in self.gateways]
            load += [tasks.create_task(self.clients.ask_for_heads(replica)) for replica in replicas]
            load.append(tasks.create_task(self.clients.withdraw(self.options.rate)))
            if self.opens_addresses:
                load.append(tasks.create_task(self.openers.run()))
            whale = tasks.create_task(self.withdraw_in_parts())
            await self.ordeal(tasks)
            await whale
            await self.outrun_payouts()
            await until("deposits beyond the last grace height", self.is_past_grace)
            for task in load:
                task.cancel()

    async def ordeal(self, tasks, first_epoch=1):
        """Lasts for `seconds`, and then until the last rotation's key is active."""
        start, rotating = now_ms(), tasks.create_task(self.rotate(first_epoch))
        await self.faults.run(lambda: rotating.done() and now_ms() > start + self.options.seconds * 1000)
        say(f"faults over, after {(now_ms() - start) / 1000:.0f} s")

    async def withdraw_in_parts(self):
        """Once the first key's coins have been cut into pieces, the whale asks for nearly all that it has."""
        clients, rng = self.clients, random.Random(f"{self.options.seed} whale")

        async def is_accepted():
            balance = ((await clients.get(f"/v1/accounts/{clients.giant.key}", 0))["body"] or {}).get("balance")
            if not balance or clients.epochs[0]["state"] != "retired":
                return False
            (address, script, _), federation = random_destination(rng), self.net.manifest["federation_id"]
            max_fee = balance // 100 if clients.max_fee(rng) is not None else None
            request = clients.giant.sign(federation, uuid7(rng, now_ms()), address, script, balance * 99 // 100, max_fee)
            clients.send("plain", request, script)
            await clients.pending[-1]
            return (await self.read(path_of(request), 0))["body"].get("sequence") is not None

        if self.whale_percent:
            await until("a withdrawal in parts", is_accepted, patience_s=600)

    async def outrun_payouts(self):
        """Fees rise above what the payouts in the mempool pay, and stay there for ten blocks."""
        last_tip = self.miner.tip + 10
        async with self.miner.lock:
            await asyncio.sleep(1)
            await self.net.rpc("sim_fee_market", 60, 1)

        async def has_lasted():
            return self.miner.tip >= last_tip

        await until("blocks at high fees", has_lasted)
        await self.net.rpc("sim_fee_market", 0, 0)

    async def is_past_grace(self):
        return self.miner.tip > self.clients.epochs[-2]["last_grace_height"] + 1

    async def rotate(self, first_epoch):
        epochs, start = range(first_epoch, self.options.rotations + 1), now_ms()
        for done, epoch in enumerate(epochs):
            await asyncio.sleep((start - now_ms()) / 1000 + (done + 0.2) * self.options.seconds / len(epochs))
            if not self.net.is_attached:
                await self.faults.signers_down.wait()  # The first attempt starts in the middle of a failure.
            await self.activate(epoch)

    async def activate(self, epoch):
        first = 1 + epoch * self.options.replace
        words = ["--members", f"s{first}-s{first + self.options.signers - 1}", "--parent", epoch - 1]

        async def activated():
            # It is refused while the ceremony runs, and carried again if the faults have aborted that.
            if (await self.net.custody("devnet", "rotate", self.net.folder, *words))["code"] == 0:
                self.faults.cue.set()
            await asyncio.sleep(2)
            return len(self.clients.epochs) > epoch

        await until(f"epoch {epoch}", activated)
        say(f"epoch {epoch} is active")

    async def calm(self):
        self.miner.depositing = False
        await asyncio.wait_for(asyncio.gather(*self.clients.pending), 180)
        await until("every node to be ready", lambda: self.net.are_ready(self.net.nodes))
        quiet_since = None
        # A block reward to an old key is moved once it has matured, which must not be as the miner stops.
        active = len(self.clients.epochs) - 1
        last_move_at = max((height for epoch, height in self.miner.matures_at.items() if epoch < active), default=0)

        async def is_quiet():
            nonlocal quiet_since
            status, books = [(await self.clients.get(f"/v1/{path}", 0))["body"] for path in ("status", "reserves")]
            if not (status and books and "epoch" in status and "coins" in books):
                return False
            flying = any(coins["arriving"]["count"] or coins["reserved"]["count"] for coins in books["coins"])
            flying = flying or status["settled_height"] <= last_move_at
            if flying or status["rotation"] or books["unsettled"]["count"] or await self.net.rpc("getrawmempool"):
                quiet_since = None
                return False
            quiet_since = quiet_since or self.miner.tip
            return status["settled_height"] > quiet_since

        await until("every payout to settle and every old epoch to retire", is_quiet)
        # Operators stay until their keys are inherited. Without a member that is let go, that advice would be unproven.
        give_up_at = self.miner.tip + 150

        async def is_one_let_go():
            members = (await self.clients.get("/v1/members", 0))["body"] or {}
            is_told = any(member["switch_off"] == "for_good" for member in members.get("items", []))
            # A bequest that ended after the miner had stopped would change the epochs between the last reads.
            epochs = ((await self.clients.get("/v1/epochs", 0))["body"] or {}).get("items")
            is_over = epochs and all(epoch["key_state"] != "awaiting_bequest" for epoch in epochs)
            return is_told and is_over or self.miner.tip > give_up_at

        if not await is_one_let_go():
            await until("a member to be let go", is_one_let_go)
            quiet_since = None
            await until("the last moves to settle", is_quiet)
        say("all has settled")

    async def collect(self, folder, settled):
        net = self.net
        # The last word comes also from a gateway that has just lost its disk.
        for last in net.names("gateway")[-1:]:
            await net.end(last)
            net.wipe(last)
            net.start(last)
        for gateway in self.gateways:

            async def is_level():
                answer = await self.clients.get("/v1/status", gateway)
                goal = self.miner.tip - self.options.depth + 1 if settled else 0
                return answer["status"] == 200 and answer["body"]["settled_height"] >= goal

            await until("a gateway to catch up", is_level)
        await asyncio.gather(*map(self.question, self.gateways))
        await self.list_withdrawals()
        if self.opens_addresses:
            await asyncio.gather(*map(self.openers.question, self.gateways))
        await net.must("log", "export", "--genesis", net.genesis, "--out", folder / "log.bin")
        net.record("log", hex=(folder / "log.bin").read_bytes().hex())
        await net.custody("audit", "--genesis", net.genesis)
        await net.custody("audit", "--genesis", net.genesis, "--log", folder / "log.bin")
        await self.copy_ledger()
        await self.finish(folder)
        await asyncio.gather(*map(net.end, net.processes))
        self.copy_disks()

    async def finish(self, folder):
        """Runs last, before the nodes are ended."""

    async def list_withdrawals(self):
        query = ""
        for gateway in itertools.cycle(self.gateways):
            page = await self.read(f"/v1/withdrawals?{query}", gateway)
            if not page["body"]["items"]:
                return
            query = "after={next}".format(**page["body"])

    def read(self, path, gateway):
        return until(path, lambda: decided(self.clients.get(path, gateway, final=True)))

    async def question(self, gateway):
        clients, read = self.clients, functools.partial(self.read, gateway=gateway)

        async def ask_again(numbers):
            for number in numbers:
                await until("an answer", lambda: decided(clients.post(number, gateway, final=True)))
                await read(path_of(clients.sent[number]))

        await asyncio.gather(*(ask_again(range(first, len(clients.sent), 8)) for first in range(8)))
        for path in ["epochs", "ceremonies", "reserves", "members"] + [
            f"accounts/{each.key}" for each in clients.accounts
        ]:
            await read(f"/v1/{path}")
        page = await read("/v1/deposits")
        while page["body"]["items"]:
            page = await read("/v1/deposits?after={next}".format(**page["body"]))
        await self.copy_events(gateway, (await read("/v1/status"))["body"]["settled_height"])

    async def copy_events(self, gateway, last_height):
        events = []
        async with self.net.http.get(self.net.gateways[gateway] + "/v1/events?after=0") as stream:
            async for line in stream.content:
                if line.startswith(b"data:"):
                    events.append(event := json.loads(line[5:]))
                    if event["type"] == "block_settled" and event["height"] == last_height:
                        break
        self.net.record("events", gateway=gateway, items=events)

    async def copy_ledger(self):
        net = self.net
        for height in range((await net.rpc("getblockchaininfo"))["blocks"] + 1):
            net.record("block", hex=await net.rpc("getblock", await net.rpc("getblockhash", height), 0))
        await net.copy_submissions()

    def copy_disks(self):
        """What signers have written, but for files that a replica, which has no share, wrote byte for byte."""
        net = self.net

        def files(role):
            for name in net.names(role):
                paths = net.data(name).rglob("*")
                yield from ((path, path.read_bytes()) for path in paths if path.is_file())

        public, seen = {hashlib.sha256(data).digest() for _, data in files("bulletin")}, set()
        for path, data in files("signer"):
            if (digest := hashlib.sha256(data).digest()) not in seen:
                seen.add(digest)
                # A signer's snapshot is a replica's and a signature. Every 32 bytes that reach into that are kept.
                own = data[-64 - 31 :] if hashlib.sha256(data[:-64]).digest() in public else data
                net.record("file", path=str(path.relative_to(net.folder)), hex="" if digest in public else own.hex())
        for name in net.names("signer"):
            words = set(re.findall("[0-9a-fA-F]{64}", net.printed(name)))
            net.record("printed", node=name, words=sorted(words))
