"""The usual faults with prices on, in a moving market, on the log's budget for 20 Mbit/s, and under a flood of junk."""

import asyncio
import contextlib
import random
import tomllib

import bulletin
from bitcoin import random_destination
from clients import Clients, uuid7
from devnet import now_ms
from hostile import SLOW_BLOCK_MS, Harassed
from scenario import Scenario
from wallet import Wallet

FLOOD_RATE = 100  # Requests a second, which cost nearly four times their share of the budget.


class Shoppers(Clients):
    """They sign the bound of a recent quote, or haggle. Some pay for priority, and a few of those leave no room for that."""

    def __init__(self, net, seed, lifetime_s):
        super().__init__(net, seed, lifetime_s)
        self.quote = {"fee": 0, "max_fee": 0}
        self.bids = random.Random(f"{seed} priority")

    def max_fee(self, rng):
        bounds = [self.quote["max_fee"], self.quote["fee"], max(0, self.quote["fee"] - 1), 2**64 - 1, None]
        return rng.choices(bounds, [75, 8, 8, 5, 4])[0]

    def offer(self, rng):
        max_fee, priority_fee = self.max_fee(rng), self.bids.choice([1, 999, 1_000, 4_321, 16_000])
        if max_fee is None or self.bids.random() < 0.75:
            return max_fee, 0
        return min(max_fee + priority_fee * (self.bids.random() < 0.85), 2**64 - 1), priority_fee

    async def ask_for_quotes(self, gateway):
        while True:
            address, script, _ = random_destination(self.routes)
            amount = self.routes.choice([50_000, 2_500_000, 20_000_000])
            answer = await self.get(f"/v1/quote?amount={amount}&address={address}", gateway)
            if answer["status"] == 200:
                self.quote = answer["body"]
                self.net.record("quote", amount=amount, script=script.hex(), body=self.quote)
            await asyncio.sleep(0.2)


class Priced(Harassed):
    settings = ["seasoning_blocks=4", "fee_cover_percent=150", "log_bytes_per_s=112000", *Scenario.settings]
    whale_percent = Scenario.whale_percent
    clients_class = Shoppers

    def prepare(self):
        """No link is cut here."""

    async def ordeal(self, tasks):
        others = [tasks.create_task(self.clients.ask_for_quotes(gateway)) for gateway in self.gateways]
        await self.try_our_patience()
        others += [tasks.create_task(self.move_the_market()), tasks.create_task(self.flood())]
        await asyncio.gather(self.spoil_a_ceremony(), self.use_the_wallet())
        await super().ordeal(tasks)
        for task in others:
            task.cancel()
        await asyncio.wait(others)
        await self.net.rpc("sim_fee_market", 0, 0)

    async def calm(self):
        await super().calm()
        await self.until_read("votes", "/v1/replicas", lambda read: all(each["voting"] for each in read["items"]))

    async def try_our_patience(self):
        """A recipient pins its payout, and fees rise and stay up for longer than the default `fee_patience_blocks`.
        Only the second, who sees two rises coming, can make a sponsor pay to evict its pin."""
        patience = tomllib.loads(self.net.genesis.read_text())["params"]["fee_patience_blocks"]
        self.miner.interval_ms = SLOW_BLOCK_MS
        await self.blocks(2)
        with self.span("patient"):
            await self.outsiders.pin(max_fee=1_000_000)
            await self.blocks(3)
            await self.outsiders.pin(max_fee=1_000_000, in_two_steps=True)
            await self.blocks(patience + 2)
        self.miner.interval_ms = self.options.block_ms

    async def spoil_a_ceremony(self):
        """One member more than `min_ready` allows sleeps until the ceremony has aborted."""
        min_ready, new = tomllib.loads(self.net.genesis.read_text())["committee"]["min_ready"], self.committee(1)
        with self.paused("spoilers", new[min_ready - 1 :]):
            await self.net.must("devnet", "rotate", self.net.folder, "--members", ",".join(new), "--parent", 0)
            await self.until_read("the abort", "/v1/ceremonies", lambda read: read["items"][-1]["phase"] == "aborted")

    async def use_the_wallet(self):
        wallet = Wallet(self.net, self.clients, random.Random(f"{self.options.seed} wallet"))
        account = await wallet.open()
        await self.outsiders.deposit([200_000] * 5 + [self.miner.memo(b"\1" + bytes.fromhex(account))])
        await self.until_read("the wallet's money", f"/v1/accounts/{account}", lambda read: read["available"])
        await wallet.withdraw_among_liars()

    async def move_the_market(self):
        while True:
            await self.net.rpc("sim_fee_market", self.rng.choice([1, 3, 8, 20, 45]), 0.5)
            await asyncio.sleep(self.rng.uniform(0.5, 5))

    async def flood(self):
        """Sends overdrafts straight to every replica, and reads no answer."""
        rng, federation = random.Random(f"{self.options.seed} flood"), self.net.manifest["federation_id"]
        replicas = tomllib.loads(self.net.genesis.read_text())["replicas"]

        async def send(replica, frames):
            with contextlib.suppress(OSError):
                async with asyncio.timeout(1):
                    _, requests = await asyncio.open_connection(*replica["client_address"].split(":"))
                with contextlib.closing(requests):
                    requests.write(bulletin.hello(bytes.fromhex(federation)) + frames)
                    await asyncio.sleep(1)

        while True:
            frames, signatures = b"", []
            for _ in range(FLOOD_RATE):
                address, script, _ = random_destination(rng)
                request = rng.choice(self.clients.rich).sign(federation, uuid7(rng, now_ms()), address, script, 10**15)
                frames += bulletin.append_request(rng.randbytes(8), request, script)
                signatures.append(request["signature"])
            self.net.record("flood", signatures=signatures)
            await asyncio.gather(asyncio.sleep(1), *(send(replica, frames) for replica in replicas))
