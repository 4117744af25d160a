"""What miners, recipients and strangers can do to a federation. Each deed that may delay a payout is an `upset`."""

import asyncio
import contextlib
import random

from bitcoin import push, segwit_address, taproot_script, transaction
from clients import Account, uuid7
from devnet import now_ms
from miner import NOBODY

MAX_FEE_RATE = 500
PIN_AMOUNT, PIN_OUTPUTS = 1_000_000, 21  # That many outputs bring a child close to version 3's 1,000 vB.


class Outsiders:
    def __init__(self, net, clients, miner, seed):
        self.net, self.clients, self.miner = net, clients, miner
        self.rng, self.rate = random.Random(f"{seed} outsiders"), 1

    async def upset(self, action, method, *params):
        before, sent = await self.net.rpc("getrawmempool"), now_ms()
        await self.net.rpc(method, *params)
        dropped = sorted(set(before) - set(await self.net.rpc("getrawmempool")))
        self.net.record("upset", action=action, params=params, sent=sent, dropped=dropped)

    async def set_market(self, rate, evicting=False):
        """Other people fill every block at this rate. The caller holds the miner's lock."""
        self.rate = rate
        await self.upset("market", "sim_fee_market", rate, 1, *[rate] * evicting)

    def higher_rate(self):
        return min(MAX_FEE_RATE, self.rate * self.rng.randint(3, 6) + 3)

    async def rise(self, evicting=False, rate=None):
        await asyncio.sleep(self.rng.uniform(0.3, 0.9))  # Payouts gather in the mempool.
        async with self.miner.lock:
            await self.set_market(rate or self.higher_rate(), evicting)

    async def flood(self):
        await self.rise(evicting=True)

    async def evict(self):
        async with self.miner.lock:
            await asyncio.sleep(0.5)
            await self.upset("evict", "sim_evict", None)

    async def ignore(self, blocks):
        """Miners leave everything out, although it pays enough. The caller holds the miner's lock."""
        for _ in range(blocks):
            await self.miner.mine("generateblock", NOBODY, [])
            self.net.record("upset", action="ignore", sent=now_ms(), dropped=[])
            await asyncio.sleep(0.7)

    async def deposit(self, outputs):
        async with self.miner.lock:
            return await self.deposit_under_lock(outputs)

    async def deposit_under_lock(self, outputs):
        """Mines a block of one transaction to the active key, whatever the market. Numbers stand for coins."""
        script = taproot_script(bytes.fromhex(self.clients.epochs[-1]["group_key"])).hex()
        outputs = [{"script": script, "amount": each} if isinstance(each, int) else each for each in outputs]
        paid = await self.net.rpc("sim_pay", outputs, False)
        await self.miner.mine("generateblock", NOBODY, [paid["hex"]])
        self.net.record("upset", action="ignore", sent=now_ms(), dropped=[])
        return paid["txid"]

    async def dust(self):
        coins = [self.rng.choice([330, 546, 29_999, 30_000, self.rng.randrange(330, 30_000)]) for _ in range(300)]
        await self.deposit([*coins[:100], self.miner.memo()])
        await self.deposit([*coins[100:200], self.miner.memo(b"\0")])
        await self.deposit(coins[200:290])
        await self.deposit([*coins[290:295], self.miner.memo(), self.miner.memo(b"\0"), *coins[295:]])

    async def pin(self, max_fee=None, in_two_steps=False):
        """A recipient spends its output with the largest child, at just too little to be mined once fees have risen.
        If they rise in two steps, that keeps out the child that the first step brings."""
        clients, recipient, rate = self.clients, Account(self.rng), self.higher_rate()
        key, id = bytes.fromhex(recipient.key), uuid7(self.rng, now_ms())
        script, federation = taproot_script(key), self.net.manifest["federation_id"]
        sender = self.rng.choice(clients.rich)
        request = sender.sign(federation, id, segwit_address(1, key), script, PIN_AMOUNT, max_fee)
        async with self.miner.lock:
            clients.send("plain", request, script)
            for _ in range(40):
                await asyncio.sleep(0.1)
                read = await clients.get("/v1/withdrawals/{account}/{id}".format(**request), 0)
                if read["status"] == 200 and read["body"]["txid"]:
                    with contextlib.suppress(RuntimeError):  # The ledger may not have the payout yet.
                        await self.net.rpc("sendrawtransaction", pinning_child(recipient, read["body"], rate - 1))
                        self.net.record("pin", txid=read["body"]["txid"])
                        break
            if in_two_steps:
                await self.set_market(rate * 2 // 3)
                await asyncio.sleep(1)
                await self.ignore(1)
                await asyncio.sleep(1)
            await self.set_market(rate)


def pinning_child(recipient, paid, rate):
    script, vbytes = taproot_script(bytes.fromhex(recipient.key)), 68 + 43 * PIN_OUTPUTS
    output = ((PIN_AMOUNT - rate * vbytes) // PIN_OUTPUTS).to_bytes(8, "little") + push(script)
    coin = bytes.fromhex(paid["txid"])[::-1] + paid["vout"].to_bytes(4, "little")
    version, body = b"\3\0\0\0", b"\1" + coin + b"\0" + b"\xff" * 4 + bytes([PIN_OUTPUTS]) + output * PIN_OUTPUTS
    (message,) = transaction((version + body + bytes(4)).hex()).sighashes([(PIN_AMOUNT, script)])
    return (version + b"\0\1" + body + b"\1" + push(recipient.secret.sign_schnorr(message)) + bytes(4)).hex()
