"""Fees are raised from outside the vault, by children that spend a hook."""

from collections.abc import Iterator
from math import ceil

import evictions
from facts import Facts, is_sponsor
from record import HOOK

from .prices import clamp, fee_at, rates

CLAUSES = {
    "wallet": "a sponsor's own transaction spends no coin of the vault, and a child has one output, to its wallet",
    "cap": "a child pays at most the highest bid so far, for its parent, the largest pin and itself, "
    "or the price of an eviction. "
    "The ledger's own market counts only while the log lags",
}

EXTRA_VBYTES = 1_000 + 153
MOMENT_MS = 1_000  # A healthy log has the members' reports of a new tip within this time.
STANDSTILL_MS = 2_000  # After this long without a block, a sponsor is no longer caught up.


def bid_in_a_lag(facts: Facts, time: float) -> int:
    """The bid for the ledger's highest market so far, if fewer than t members had reported the ledger's tip. Else 0.

    That is so for a moment after every block, so it counts only if they had still not a moment later, or the log stood still.
    """
    blocks = {position: block for position, block in facts.log.items() if block.time <= time}
    committee, tip = facts.committee(facts.ceremony_of(facts.epoch_at(max(blocks))["epoch"])), facts.highest_tip(time)
    next_block = facts.log.get(max(blocks) + 1)
    stood_still = not next_block or next_block.time - blocks[max(blocks)].time >= STANDSTILL_MS
    soon = (block for block in facts.log.values() if block.time <= time + (0 if stood_still else MOMENT_MS))
    reports = (entry for block in soon for entry in block.entries if entry.kind == "report")
    abreast = {each.author for each in reports if each.tip >= tip} & {card["identity"] for card in committee["members"]}
    market = max((ceil(row["rate"] * 1000) for row in facts.rows["market"] if row["sent"] <= time), default=0)
    is_lagging = len(abreast) < committee["threshold"]
    return clamp(facts.params_at(max(blocks)), market + market // 4 + 2_000) if market and is_lagging else 0


def check(facts: Facts) -> Iterator[tuple[str, object, object]]:
    bids, _ = rates(facts)
    first_sent: dict[str, float] = {}
    for row, transaction in facts.submitted:
        if not is_sponsor(row["user"]) or transaction.txid in facts.planned_at:
            continue
        spent = [facts.outputs[coin] for coin in transaction.inputs]
        scripts = {script for _, script in spent + transaction.outputs} - {HOOK[1]}
        is_own = len(scripts) == 1 and not facts.is_ours(transaction)
        yield "wallet", is_own and (HOOK not in spent or len(transaction.outputs) == 1), transaction.txid
        if parent := facts.parent_of(transaction):
            # The log's clock may be a little ahead of the ledger's.
            highest = max(bid for at, bid in bids.items() if facts.log[at].time <= row["unix_us"] / 1000 + MOMENT_MS)
            fee, cap = facts.fee(transaction), fee_at(highest, parent.vbytes + EXTRA_VBYTES)
            sent = first_sent.setdefault(transaction.txid, row["unix_us"] / 1000)
            if fee > cap:
                highest = max(highest, bid_in_a_lag(facts, sent))
                cap = fee_at(highest, parent.vbytes + EXTRA_VBYTES)
            holds = fee <= cap or evictions.is_the_price_of_one(facts, row, transaction, parent, highest / 1000)
            yield "cap", holds, (transaction.txid, fee, cap)
