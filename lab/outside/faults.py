"""Failures, drawn from a seed. They exceed what the federation needs for progress, and never what it needs for safety."""

import asyncio
import contextlib
import random
import signal

from devnet import now_ms, until

ROLES = ("signer", "bulletin", "gateway")
DECK = [(action, role) for action in ("kill", "stop", "pause", "wipe") for role in ROLES]
DECK += [("pause", "ledger"), ("reorganise", "chain"), ("evict", "chain"), ("fees", "chain")]


class Faults:
    def __init__(self, net, miner, seed):
        self.net, self.miner, self.rng = net, miner, random.Random(f"{seed} faults")
        self.cue = asyncio.Event()  # A ceremony is brief, so its start brings the next episode forward.
        self.signers_down = asyncio.Event()

    def episodes(self):
        """Deals the whole deck, a few faults to an episode, with one blackout; and again."""
        while True:
            episodes = [{} for _ in range(7)]
            for action, role in self.rng.sample(DECK, len(DECK)):
                self.rng.choice([episode for episode in episodes if role not in episode])[role] = action
            episodes = [[(action, self.victims(action, role)) for role, action in each.items()] for each in episodes]
            episodes.insert(self.rng.randrange(1, 5), self.blackout())
            yield from filter(None, episodes)

    def victims(self, action, role):
        names = self.net.names(role)
        if not names:
            return []
        tolerated = max(1, (len(names) - 1) // 3)
        # More than f replicas without their disks are outside the promises.
        counts = [tolerated] if (action, role) == ("wipe", "bulletin") else [1, tolerated, tolerated + 1, len(names)]
        # Sponsors fail with the gateways.
        sponsors = self.net.names("sponsor") * (role == "gateway")
        return self.rng.sample(names, min(len(names), self.rng.choice(counts))) + sponsors

    def blackout(self):
        """Everything is killed at once, and half of the time every disk that may be lost is."""
        everyone = [name for role in (*ROLES, "sponsor") for name in self.net.names(role)]
        expendable = self.net.names("signer") + self.net.names("gateway") + self.victims("wipe", "bulletin")
        expendable += self.net.names("sponsor")
        wiped = self.rng.choice([[], expendable])
        return [("kill", [name for name in everyone if name not in wiped])] + [("wipe", wiped)] * bool(wiped)

    async def run(self, is_over):
        replicas = self.net.names("bulletin")
        for episode in self.episodes():
            if is_over():
                return
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.cue.wait(), self.rng.uniform(0.5, 3))
            self.cue.clear()
            if any(action == "wipe" and set(names) & set(replicas) for action, names in episode):
                await until("the last wiped replica to return", lambda: self.net.are_ready(replicas))
            await asyncio.gather(*(self.strike(*fault, random.Random(self.rng.random())) for fault in episode))

    async def strike(self, action, names, rng):
        net, lasts_s = self.net, rng.uniform(0.3, 3.5)
        if action in ("kill", "stop", "pause", "wipe") and not names:  # The nodes run elsewhere.
            return
        if action == "reorganise":
            await asyncio.sleep(lasts_s)
            return await self.miner.reorganise(rng.randrange(1, self.miner.depth), evict=rng.random() < 0.5)
        net.record("fault", action=action, nodes=names, sent=now_ms(), lasts_s=lasts_s)
        if set(names) & set(net.names("signer")):
            self.signers_down.set()
            self.signers_down.clear()
        match action:
            case "evict":
                for _ in range(4):
                    async with self.miner.lock:
                        await net.rpc("sim_evict", None)
                    await asyncio.sleep(lasts_s / 4)
            case "fees":
                await net.rpc("sim_fee_market", rng.randrange(5, 40), 1)
                await asyncio.sleep(lasts_s)
                await net.rpc("sim_fee_market", 0, 0)
            case "pause":
                for name in names:
                    net.send(name, signal.SIGSTOP)
                await asyncio.sleep(lasts_s)
                for name in names:
                    net.send(name, signal.SIGCONT)
            case _:
                number = signal.SIGTERM if action == "stop" else signal.SIGKILL
                await asyncio.gather(*(net.end(name, number) for name in names))
                for name in names if action == "wipe" else []:
                    net.wipe(name)
                await asyncio.sleep(lasts_s)
                for name in names:
                    net.start(name)
                    await asyncio.sleep(0)
