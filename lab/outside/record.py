"""What every profile's record holds: the genesis file, the exported log and the chain, each read by our own code."""

import json
import multiprocessing
import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Any

import bitcoin
import bulletin

# The last output of each of the federation's transactions: BIP 433's pay-to-anchor.
HOOK = (240, bytes.fromhex("51024e73"))
FORKS_AT_ONCE = 4

Rows = dict[str, list[dict]]
Coin = tuple[str, int]
Output = tuple[int, bytes]


def load(path: Path) -> Rows:
    rows = defaultdict(list)
    with open(path) as file:
        for row in map(json.loads, file):
            rows[row["kind"]].append(row)
    return rows


def count_failures(attempt: Callable, cases: Sequence[tuple]) -> int:
    """Each case has a process of its own, and so its own copy of the record and of all that is cached."""
    fork, failures = multiprocessing.get_context("fork").Process, 0
    for first in range(0, len(cases), FORKS_AT_ONCE):
        processes = [fork(target=attempt, args=case) for case in cases[first : first + FORKS_AT_ONCE]]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
            failures += process.exitcode != 0
    return failures


def still_left(events: Sequence[dict]) -> set[str]:
    """The coins that were written off, and not recovered since. Only one that is left can be recovered."""
    left: set[str] = set()
    for event in events:
        if event["type"] == "coin_left":
            left.add(event["coin"]["outpoint"])
        elif event["type"] == "coin_recovered":
            left.remove(event["coin"]["outpoint"])
    return left


class Record:
    # Each kind of profile learns these in its own way.
    events: list[dict]
    epoch_of: dict[bytes, dict]
    signed: list
    # If not, a first volume that ends with no vote is an error.
    judges_ends_by_size = False

    def __init__(self, rows: Rows) -> None:
        self.rows, (self.setup,), self.requests = rows, rows["setup"], rows["request"]
        self.genesis = tomllib.loads(self.setup["genesis"])
        self.federation = bitcoin.sha256(self.setup["genesis"].encode())
        self.replicas = tuple(bytes.fromhex(replica["key"]) for replica in self.genesis["replicas"])

    def reads(self, prefix: str, statuses: Sequence[int] = (200,)) -> list[dict]:
        return [row for row in self.rows["read"] if row["path"].startswith(prefix) and row["status"] in statuses]

    @staticmethod
    def time_of(request: dict) -> int:
        return int(request["id"].replace("-", "")[:12], 16)

    # The log.

    @cached_property
    def export(self) -> tuple[list, dict]:
        if not self.rows["log"]:
            return [], {}
        unchanged = bulletin.no_change(self.genesis["rules"], self.genesis["replicas"]) if self.judges_ends_by_size else b""
        return bulletin.read_export(self.rows["log"][0]["hex"], self.federation, self.replicas, unchanged)

    @cached_property
    def volumes(self) -> list:
        return self.export[0]

    @cached_property
    def log(self) -> dict:
        return dict(self.export[1])

    @cached_property
    def entries(self) -> dict[str, list]:
        """By kind, in order."""
        entries = defaultdict(list)
        for block in self.log.values():
            for entry in block.entries:
                entries[entry.kind].append(entry)
        return entries

    @cached_property
    def uptime(self) -> list[int]:
        """By position."""
        params, times = self.genesis["params"], [0] + [block.time for block in self.log.values()]
        cap, presence = min(1000, params["phase_deadline_ms"] // 4), params["presence_ms"]
        busy = {it["position"] for it in self.events if it["type"] not in ("block_settled", "checkpoint_signed")}
        ends = sorted(it["position"] for it in self.events if it["type"] in ("activated", "ceremony_aborted"))
        for start in [1, *(it["position"] for it in self.events if it["type"] == "ceremony_started")]:
            busy.update(range(start, next((end for end in ends if end > start), len(times))))
        uptime, busy_at = [0], 0
        for position, (before, now) in enumerate(pairwise(times), start=1):
            idle_cap = 2 * min(2500, presence // 6) if uptime[-1] - busy_at > presence else 0
            uptime.append(uptime[-1] + min(max(cap, idle_cap), now - before))
            busy_at = uptime[-1] if position in busy else busy_at
        return uptime

    # The chain.

    @cached_property
    def chain(self) -> list:
        """Each height's hash and transactions, on the branch that won."""
        return [bitcoin.block(row["hex"]) for row in self.rows["block"]]

    def stamp_at(self, height: int) -> int:
        """The time in the header of that branch's block."""
        return int.from_bytes(bytes.fromhex(self.rows["block"][height]["hex"][136:144]), "little")

    @cached_property
    def mined(self) -> list:
        return [(height, each) for height, (_, transactions) in enumerate(self.chain) for each in transactions]

    @cached_property
    def mined_at(self) -> dict[str, int]:
        return {transaction.txid: height for height, transaction in self.mined}

    @cached_property
    def submitted(self) -> list:
        return [(row, bitcoin.transaction(row["hex"])) for row in self.rows["submission"]]

    @cached_property
    def seen(self) -> dict[str, Any]:
        return {each.txid: each for _, each in self.submitted + self.mined}

    @cached_property
    def outputs(self) -> dict[Coin, Output]:
        return {(txid, vout): output for txid, each in self.seen.items() for vout, output in enumerate(each.outputs)}

    @cached_property
    def coins(self) -> dict[Coin, Output]:
        """Every output to a federation address that the ledger ever saw."""
        return {coin: output for coin, output in self.outputs.items() if output[1] in self.epoch_of}

    def is_ours(self, transaction: Any) -> bool:
        return any(coin in self.coins for coin in transaction.inputs)

    def fee(self, transaction: Any) -> int:
        spent = sum((self.coins.get(coin) or self.outputs[coin])[0] for coin in transaction.inputs)
        return spent - sum(amount for amount, _ in transaction.outputs)

    def spenders(self) -> dict[Coin, set[str]]:
        spenders = defaultdict(set)
        for transaction in self.signed:
            for coin in transaction.inputs:
                spenders[coin].add(transaction.txid)
        return spenders

    def hold_reason(self, transaction: Any, vout: int, height: int, memo: str | None, unowned: str) -> str | None:
        """Why this deposit is not credited. `unowned` is the reason if it has no memo."""
        amount, script = transaction.outputs[vout]
        last = self.epoch_of[script]["last_grace_height"]
        reasons: Iterable[tuple[str, bool]] = [
            ("coinbase", transaction.is_coinbase()),
            ("late", last is not None and height > last),
            (unowned, memo is None),
            ("dust", memo != "reserve" and amount < self.genesis["params"]["min_deposit"]),
        ]
        return next((reason for reason, applies in reasons if applies), None)
