"""Mines every block by hand, so that the record knows when each height was first reached, and deposits at each."""

import asyncio
import random

from bitcoin import push, segwit_address, taproot_script
from devnet import now_ms

NOBODY = segwit_address(0, bytes(20))
COINBASE_MATURITY = 100


class Miner:
    def __init__(self, net, clients, seed, depth, interval_ms):
        self.net, self.clients, self.depth, self.interval_ms = net, clients, depth, interval_ms
        self.rng, self.lock = random.Random(f"{seed} miner"), asyncio.Lock()
        self.depositing = True
        self.matures_at = {}  # By epoch: the height at which the last block reward to its key can be spent.

    async def take_over(self):
        await self.net.rpc("sim_mining", 0)
        self.tip = (await self.net.rpc("getblockchaininfo"))["blocks"]
        self.net.record("mined", height=self.tip, sent=0)

    def memo(self, data=None):
        data = data or b"\x01" + bytes.fromhex(self.rng.choice(self.clients.newcomers + self.clients.poor).key)
        return {"script": (b"\x6a" + push(b"LL" + data)).hex(), "amount": 0}

    def deposit(self, epoch):
        """The outputs of two transactions: a plain deposit, and one odd case."""

        def coin(low=30_000, high=200_000):
            script = taproot_script(bytes.fromhex(epoch["group_key"]))
            return {"script": script.hex(), "amount": self.rng.randint(low, high)}

        odd = [[coin(), self.memo(), coin(), self.memo(b"\0")], [coin()], [coin(), coin(), self.memo()]]
        odd += [[coin(), self.memo(b"\0")], [self.memo(), coin()]]
        odd += [[coin(29_999, 30_000), self.memo()], [coin(330, 29_999), self.memo()]]
        return [coin(), self.memo()], self.rng.choice(odd)

    async def pay(self, broadcast):
        epochs = self.clients.epochs if self.depositing else []
        payments = [outputs for epoch in epochs for outputs in self.deposit(epoch)]
        return [(await self.net.rpc("sim_pay", outputs, broadcast))["hex"] for outputs in payments]

    async def mine(self, method, *params):
        self.tip += 1
        self.net.record("mined", height=self.tip, sent=now_ms())
        await self.net.rpc(method, *params)

    async def run(self):
        while True:
            await asyncio.sleep(self.interval_ms / 1000)
            async with self.lock:
                await self.pay(broadcast=True)
                to_federation = self.depositing and self.rng.random() < 0.05
                if to_federation:
                    self.matures_at[len(self.clients.epochs) - 1] = self.tip + 1 + COINBASE_MATURITY
                await self.mine("generatetoaddress", 1, self.clients.epochs[-1]["address"] if to_federation else NOBODY)
            # This one carries deposits that were inside a grace window to beyond it.
            if self.depositing and any(epoch["last_grace_height"] == self.tip for epoch in self.clients.epochs):
                await self.reorganise(self.depth - 1, evict=False)

    async def reorganise(self, count, evict):
        """Replaces the last `count` blocks, fewer than the depth, with blocks of new deposits alone."""
        async with self.lock:
            self.net.record("fault", action="reorganise", nodes=[], sent=now_ms(), tip=self.tip, count=count)
            await self.replace_blocks(count, evict)

    async def replace_blocks(self, count, evict):
        self.tip -= count
        await self.net.rpc("invalidateblock", await self.net.rpc("getblockhash", self.tip + 1))
        if evict:
            await self.net.rpc("sim_evict", None)
        for _ in range(count):
            await self.mine("generateblock", NOBODY, await self.pay(broadcast=False))
