"""A sponsor pays for a rise in fees that comes after a charge, within its patience."""

from .outsiders import blocks_missed
from .prices import fee_at, rates

CLAUSES = {
    "patience": "while fees stayed up, a payout was mined within `fee_patience_blocks`, a pinned one too",
    "thrift": "and no sponsor paid more than the bid, to evict a pin, until that patience had nearly run out",
}


def check(facts):
    span, patience = facts.span("patient"), facts.params.fee_patience_blocks
    times = {txid: facts.log[position].time for txid, position in facts.planned_at.items()}
    highest = max(bid for position, bid in rates(facts)[0].items() if facts.log[position].time <= span["end"])
    for txid in (plan["txid"] for plan in facts.plans if plan["payments"] and times[plan["txid"]] <= span["end"]):
        yield "patience", blocks_missed(facts, txid, times[txid], span["end"]) < patience, txid
        for child, time in facts.children[txid]:
            parent = facts.seen[txid]
            is_dear = facts.fee(parent) + facts.fee(child) > fee_at(highest + 1_000, parent.vbytes + child.vbytes)
            # Our tip may have been a block ahead of the federation's when the payout was planned.
            waited = facts.highest_tip(time) - facts.highest_tip(times[txid])
            if time <= span["end"]:
                yield "thrift", not is_dear or waited >= patience - 2 - 1, (txid, waited)
