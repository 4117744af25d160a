"""Fees are raised from outside the vault, by children that spend a hook."""

from collections.abc import Iterator

from facts import Facts, is_sponsor
from record import HOOK

from .prices import fee_at, rates

CLAUSES = {
    "wallet": "a sponsor's own transaction spends no coin of the vault, and a child has one output, to its wallet",
    "cap": "a child pays at most the highest bid so far, for its parent, the largest pin and itself",
}

EXTRA_VBYTES = 1_000 + 153


def check(facts: Facts) -> Iterator[tuple[str, object, object]]:
    bids, _ = rates(facts)
    for row, transaction in facts.submitted:
        if not is_sponsor(row["user"]) or transaction.txid in facts.planned_at:
            continue
        spent = [facts.outputs[coin] for coin in transaction.inputs]
        scripts = {script for _, script in spent + transaction.outputs} - {HOOK[1]}
        is_own = len(scripts) == 1 and not facts.is_ours(transaction)
        yield "wallet", is_own and (HOOK not in spent or len(transaction.outputs) == 1), transaction.txid
        if parent := facts.parent_of(transaction):
            # The log's clock may be a little ahead of the ledger's.
            highest = max(bid for at, bid in bids.items() if facts.log[at].time <= row["unix_us"] / 1000 + 1_000)
            fee, cap = facts.fee(transaction), fee_at(highest, parent.vbytes + EXTRA_VBYTES)
            yield "cap", fee <= cap, (transaction.txid, fee, cap)
