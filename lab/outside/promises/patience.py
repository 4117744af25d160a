"""The reserve pays for a rise in fees that comes after a charge, within its patience."""

from collections import defaultdict

from .outsiders import blocks_missed

CLAUSES = {
    "patience": "while fees stayed up, a payout was mined within `fee_patience_blocks`, a pinned one too",
    "thrift": "and none had its last child, which pays the highest rate, until that patience had nearly run out",
}


def check(facts):
    span, patience = facts.span("patient"), facts.params.fee_patience_blocks
    children = defaultdict(list)
    times = {txid: facts.log[position].time for txid, position in facts.planned_at.items()}
    for plan in (plan for plan in facts.plans if "child" in plan["purpose"] and times[plan["txid"]] <= span["end"]):
        children[plan["purpose"]["child"]["parent"]].append(facts.highest_tip(times[plan["txid"]]))
    for txid in (plan["txid"] for plan in facts.plans if plan["payments"] and times[plan["txid"]] <= span["end"]):
        yield "patience", blocks_missed(facts, txid, times[txid], span["end"]) < patience, txid
        if len(tips := children[txid]) > 1:
            # Our tip may have been a block ahead of the federation's when the first was planned.
            yield "thrift", tips[-1] - tips[0] >= patience - 2 - 1, (txid, tips)
