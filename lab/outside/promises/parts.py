"""A withdrawal that needs more coins than a transaction takes is paid in parts."""

from collections.abc import Iterator

from facts import Facts

from .prices import max_inputs

CLAUSES = {
    "parts": "its parts were planned at its acceptance, each but the last is full, none is dust, and reads name them all",
}

DUST = 546


def check(facts: Facts) -> Iterator[tuple[str, object, object]]:
    for request, paid in zip(facts.accepted, facts.payments):
        if len(paid.parts) == 1:
            continue
        is_prompt = {facts.planned_at.get(part.txid) for part in paid.parts} == {request["position"]}
        are_full = all(len(facts.taken[part.txid][0].inputs) == max_inputs(facts.params) for part in paid.parts[:-1])
        read = facts.last("/v1/withdrawals/{account}/{id}".format(**request))
        shown = [(part["txid"], part["vout"], part["amount"]) for part in read["parts"]]
        is_shown = shown == [(part.txid, part.vout, part.amount) for part in paid.parts]
        yield "parts", is_prompt and are_full and is_shown and min(part.amount for part in paid.parts) >= DUST, read
