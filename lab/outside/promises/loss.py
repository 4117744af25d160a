"""A deep reorganisation within `seasoning_blocks` loses its deposit and no more."""

from . import reads

CLAUSES = {
    "halted": "the federation halted, said so, and accepted nothing until the vote",
    "short": "it then said that it was short, and accepted nothing until the shortfall had been paid in",
    "missing": "in the end the deposit alone is missing, its credit stands, and the other assets are on the ledger",
    "alive": reads.CLAUSES["alive"],
    "healed": "after that, and after the faults, all was decided, settled and retired",
}


def check(facts):
    (lost,) = facts.rows["lost"]
    halted, resumed = (facts.happened(kind)[0]["position"] for kind in ("halted", "resumed"))
    covered = facts.happened("reserve_funded")[-1]["position"]
    for probe in facts.rows["probe"]:
        start, end = (halted, resumed) if probe["when"] == "halted" else (resumed, covered)
        is_closed = not any(start < request["position"] < end for request in facts.accepted)
        told = [row for row in facts.rows["answer"] if row["status"] == 503 and row["body"]["code"] == probe["when"]]
        is_shown = probe["status"]["position"] < start or probe["status"]["deferral"] == probe["when"]
        yield probe["when"], is_closed and told and is_shown, probe["status"]
    books, balance = facts.last("/v1/reserves"), facts.last(f"/v1/accounts/{lost['account']}")["balance"]
    is_exact = books["missing"] == balance == lost["amount"] and lost["txid"] not in facts.mined_at
    yield "missing", is_exact and books["shortfall"] == 0 and books["assets"] == facts.unspent + books["missing"], books
    yield from reads.check_recovery(facts)
