"""Two more scenarios, with scripts of their own: a hostile ledger, and a lean reserve that loses a deposit."""

import asyncio
import contextlib
import random
import signal
import tomllib

from bitcoin import bech32
from clients import Account
from devnet import now_ms, say, until
from miner import NOBODY
from outsiders import MAX_FEE_RATE, Outsiders
from partition import Partition
from scenario import Scenario

SEASONING_BLOCKS = 4
# The documents' three-block rule does not count a block that comes within 1.5 s of the one before.
SLOW_BLOCK_MS = 2_000


class Harassed(Scenario):
    settings = [f"seasoning_blocks={SEASONING_BLOCKS}", "fee_patience_blocks=3"]
    whale_percent = 0

    def __init__(self, options, net):
        super().__init__(options, net)
        self.outsiders = Outsiders(net, self.clients, self.miner, options.seed)
        self.rng = random.Random(f"{options.seed} hostile")

    def committee(self, epoch):
        first = 1 + epoch * self.options.replace
        return [f"s{number}" for number in range(first, first + self.options.signers)]

    def prepare(self):
        is_disjoint = self.options.replace >= self.options.signers  # A large committee's links are too many to relay.
        self.partition = Partition(self.net, self.net.names("bulletin") + self.net.names("signer") * is_disjoint)

    @contextlib.contextmanager
    def span(self, name, **about):
        start = now_ms()
        say(name)
        try:
            yield
        finally:
            self.net.record("span", name=name, start=start, end=now_ms(), **about)

    @contextlib.contextmanager
    def paused(self, name, nodes):
        with self.span(name, nodes=nodes):
            for node in nodes:
                self.net.send(node, signal.SIGSTOP)
            yield
            for node in nodes:
                self.net.send(node, signal.SIGCONT)

    async def blocks(self, count):
        goal = self.miner.tip + count

        async def is_reached():
            return self.miner.tip >= goal

        await until("blocks", is_reached)

    async def probe(self, when):
        """What every gateway tells an operator at this moment."""
        for gateway in self.gateways:
            said = {path: await self.clients.get(f"/v1/{path}", gateway) for path in ("alarms", "status", "replicas")}
            self.net.record("probe", when=when, sent=now_ms(), **{path: row["body"] for path, row in said.items()})

    async def until_read(self, what, path, test):
        async def holds():
            row = await self.clients.get(path, 0)
            return row["status"] == 200 and test(row["body"]) and row["body"]

        return await until(what, holds)

    async def partitions(self):
        nodes = [name for name in self.net.nodes if name != "ledger"]
        while True:
            await asyncio.sleep(self.rng.uniform(2, 6))
            side, lasts_s = self.rng.sample(nodes, self.rng.randint(1, len(nodes) // 2)), self.rng.uniform(1, 7)
            self.net.record("fault", action="partition", nodes=side, sent=now_ms(), lasts_s=lasts_s)
            with self.partition.cut(side):
                await asyncio.sleep(lasts_s)


class Hostile(Harassed):
    """First the nodes are healthy, and payouts must be on time. Then they fail as well, and only time may be lost."""

    async def ordeal(self, tasks):
        with self.span("healthy"):
            await self.harass()
        with self.paused("stalled", self.rng.sample(self.net.names("bulletin"), (self.options.replicas + 2) // 3)):
            await asyncio.sleep(9)
            await self.probe("stalled")
        self.miner.interval_ms = self.options.block_ms
        others = [tasks.create_task(self.partitions()), tasks.create_task(self.upset_for_ever())]
        await super().ordeal(tasks, first_epoch=2)
        for task in others:
            task.cancel()
        await asyncio.wait(others)
        await self.net.rpc("sim_fee_market", 0, 0)

    async def harass(self):
        outsiders, self.miner.interval_ms = self.outsiders, SLOW_BLOCK_MS
        old, new = self.committee(0), self.committee(1)
        await outsiders.dust()
        min_ready = tomllib.loads(self.net.genesis.read_text())["committee"]["min_ready"]
        with self.paused("absent", new[min_ready:]):
            await self.activate(1)
        is_disjoint = set(old).isdisjoint(new)
        others = self.net.names("bulletin") + self.net.names("gateway")
        with self.partition.cut(old * is_disjoint, neutral=others):
            with self.span("handover", is_split=is_disjoint):
                async with self.miner.lock:
                    await outsiders.ignore(self.clients.epochs[0]["last_grace_height"] - self.miner.tip + 10)
                    await self.probe("ignored")
                    await outsiders.set_market(outsiders.higher_rate())
                deeds = [outsiders.rise, outsiders.flood, outsiders.pin, outsiders.evict]
                for deed in self.rng.sample(deeds, len(deeds)):
                    await self.blocks(5)
                    if outsiders.rate == MAX_FEE_RATE:
                        await outsiders.rise(rate=self.rng.randrange(20, 90))
                        await self.blocks(2)
                    await deed()
                await self.until_read("retirement", "/v1/status", lambda status: not status["rotation"])
        await self.blocks(5)
        await self.be_late()

    async def be_late(self):
        """Payouts wait at a ledger that is slow to answer, and then outside one that takes nothing."""
        outsiders = self.outsiders
        await outsiders.rise(rate=10)
        await self.blocks(2)
        async with self.miner.lock:
            with self.paused("slow ledger", ["ledger"]):
                await asyncio.sleep(4)
            await asyncio.sleep(4)
            with self.span("outbid"):
                await outsiders.set_market(100 * MAX_FEE_RATE, evicting=True)
                await asyncio.sleep(8)
                for number, request in enumerate(self.clients.sent[-int(14 * self.options.rate) :: 5]):
                    path = "/v1/withdrawals/{account}/{id}".format(**request)
                    await self.clients.get(path, number % self.options.gateways)
            await outsiders.set_market(10)
        await self.blocks(5)

    async def upset_for_ever(self):
        outsiders = self.outsiders
        while True:
            await asyncio.sleep(self.rng.uniform(2, 5))
            if outsiders.rate == MAX_FEE_RATE:
                await outsiders.rise(rate=self.rng.randrange(1, 20))
            await self.rng.choice([outsiders.rise, outsiders.flood, outsiders.pin, outsiders.evict, outsiders.dust])()

    async def calm(self):
        await super().calm()
        await self.probe("calm")
        for gateway in self.gateways:
            await self.try_filters(gateway)

    async def try_filters(self, gateway):
        async def ask(path, query):
            text, items, after = "&".join(f"{name}={value}" for name, value in query.items()), [], ""
            while True:
                page = await self.net.fetch(f"{self.net.gateways[gateway]}/v1/{path}?{text}&after={after}")
                if page["status"] != 200 or not page["body"]["items"]:
                    return self.net.record("list", path=path, query=query, status=page["status"], items=items)
                items, after = items + page["body"]["items"], page["body"]["next"]

        account, rich = self.rng.choice(self.clients.newcomers).key, self.rng.choice(self.clients.rich).key
        txid = self.rng.choice((await ask("deposits", {"account": account}))["items"] or [{"txid": "00" * 32}])["txid"]
        await ask("deposits", {"account": bech32("ll", [], bytes.fromhex(account)), "status": "held", "limit": 7})
        await ask("deposits", {"txid": txid, "status": "credited", "limit": 1})
        await ask("deposits", {"acount": account})
        await ask("withdrawals", {"account": rich, "limit": 9})
        await ask("withdrawals", {"newest_first": "true", "limit": 1000})


class Lean(Harassed):
    """The reserve cannot pay for a flood of small coins. Then a deep reorganisation takes a large deposit away."""

    settings = [*Harassed.settings, "pool_coins=50", "withdrawal_fee=5000"]
    RESERVE, LOST = 3_000_000, 1_000_000_000

    def owed(self, assets):
        return assets - self.RESERVE - 150_000 * len(self.clients.poor)

    async def ordeal(self, tasks):
        outsiders, miner, self.miner.depositing = self.outsiders, self.miner, False
        for _ in range(3):
            await outsiders.deposit([30_000] * 2_000 + [miner.memo()])
        await outsiders.dust()
        await outsiders.rise(rate=20)
        await self.blocks(20)
        await self.activate(1)
        await self.blocks(30)
        await outsiders.rise(rate=1)
        await self.until_read("retirement", "/v1/status", lambda status: not status["rotation"])
        await self.net.rpc("sim_fee_market", 0, 0)
        await self.lose_a_deposit()
        await super().ordeal(tasks, first_epoch=2)

    async def lose_a_deposit(self):
        net, miner, loser = self.net, self.miner, Account(self.rng)
        async with miner.lock:
            fork = miner.tip
            txid = await self.outsiders.deposit_under_lock([self.LOST, miner.memo(b"\1" + bytes.fromhex(loser.key))])
            for _ in range(self.options.depth + SEASONING_BLOCKS - 2):
                await asyncio.sleep(0.4)
                await miner.mine("generatetoaddress", 1, NOBODY)
            last = fork + SEASONING_BLOCKS
            await self.until_read("settlement", "/v1/status", lambda status: status["settled_height"] == last)
            await net.rpc("invalidateblock", await net.rpc("getblockhash", fork + 1))
            await net.rpc("sim_evict", [txid])
            net.record("lost", txid=txid, amount=self.LOST, account=loser.key)
            miner.tip = fork
        await self.until_read("the halt", "/v1/status", lambda status: status["halted"])
        await self.probe("halted")
        await net.must("devnet", "vote", net.folder, "resume", "--height", fork)
        await self.blocks(3 * self.options.depth + 2 * SEASONING_BLOCKS)
        await self.probe("short")
        books = await self.until_read("the books", "/v1/reserves", lambda books: books["shortfall"] is not None)
        await self.outsiders.deposit([books["missing"], miner.memo(b"\0")])
        # As the runbook says: its epoch cannot retire until then.
        await net.must("devnet", "vote", net.folder, "abandon", txid)
        self.clients.accounts.append(loser)
