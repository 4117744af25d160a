"""Falsifies a good record once for each clause, and expects that very clause to notice."""

import json
from dataclasses import replace

from coincurve import PrivateKey

import bitcoin
from facts import Facts
from promises import PROMISES

SECRET = PrivateKey(b"\x07" * 32)


def payout(facts):
    return next(row for row, each in facts.submitted if each.txid == facts.payments[0].txid)


def resubmit(facts, change):
    """Adds a rejected, changed copy of the first payout."""
    row = payout(facts)
    facts.submitted.append(({**row, "accepted": False}, change(bitcoin.transaction(row["hex"]))))


def rival(transaction):
    return replace(transaction, txid="ee" * 32)


def other_signature(transaction):
    return replace(transaction, witnesses=[[witness[0][:32] + bytes(32)] for witness in transaction.witnesses])


def flip_a_certificate(facts):
    row = facts.rows["log"][0]
    row["hex"] = row["hex"][:-80] + f"{int(row['hex'][-80], 16) ^ 1:x}" + row["hex"][-79:]


def drop(kind):
    return lambda facts: facts.entries[kind].clear()


def shown(facts, test):
    """The first listed deposit that passes the test."""
    return next(item for row in facts.reads("/v1/deposits") for item in row["body"]["items"] if test(item))


def misjudge_the_edge(facts):
    ends = [(epoch["epoch"], epoch["last_grace_height"]) for epoch in facts.epochs[:-1]]
    item = shown(facts, lambda item: {(item["epoch"], item["height"] - step) for step in (0, 1)} & set(ends))
    item["status"] = "held" if item["status"] == "credited" else "credited"


def list_a_deposit_twice(facts):
    items = facts.reads("/v1/deposits")[0]["body"]["items"]
    items.append(items[-1])


def bump(row, field, by=1):
    row[field] += by


def answers(facts, test):
    return [row for row in facts.rows["answer"] if row["status"] and test(row, facts.requests[row["request"]])]


def accept(test):
    def tamper(facts):
        for row in answers(facts, test):
            row.update(status=200, body={"sequence": 10**6, "position": 1})

    return tamper


def renumber(change):
    def tamper(facts):
        for row in answers(facts, lambda row, _: row["status"] == 200):
            row["body"]["sequence"] = change(row["body"]["sequence"])

    return tamper


def swap_two_payouts(facts):
    first = facts.payments[0].txid
    del facts.payments
    facts.taken[first] = facts.taken.pop(first)


def unmine_a_payout(facts):
    txid = facts.payments[0].txid
    facts.mined = [(height, each) for height, each in facts.mined if each.txid != txid]


def leak(kind, **contents):
    def tamper(facts):
        facts.ceremonies[0]["verification_shares"].append(SECRET.public_key.format().hex())
        facts.rows[kind] = [{**facts.rows[kind][0], **contents}]

    return tamper


def settle_too_soon(facts):
    row = next(row for row in facts.reads("/v1/withdrawals/") if row["body"]["status"] in ("accepted", "broadcast"))
    row["body"]["status"] = "settled"


TAMPERINGS = {
    "once": lambda facts: resubmit(facts, rival),
    "signed": lambda facts: resubmit(facts, other_signature),
    "planned": lambda facts: resubmit(facts, rival),
    "certified": flip_a_certificate,
    "approved": drop("approve"),
    "dealers": lambda facts: facts.ceremony_of(1)["counted"].pop(),
    "derived": lambda facts: facts.epochs[1].update(group_key=facts.epochs[0]["group_key"]),
    "proven": lambda facts: bump(facts.epochs[1], "activated_at", -1),
    "audited": lambda facts: facts.rows["command"][-1]["out"]["epochs"].pop(),
    "address": lambda facts: facts.reads("/v1/status")[0]["body"].update(deposit_address=facts.epochs[-1]["address"]),
    "listed": list_a_deposit_twice,
    "edge": misjudge_the_edge,
    "balance": lambda facts: bump(facts.last("/v1/accounts/"), "balance"),
    "deep": lambda facts: bump(facts.last("/v1/status"), "settled_height"),
    "agreed": lambda facts: bump(facts.happened("block_settled")[-1], "position", -1000),
    "grace": lambda facts: bump(facts.epochs[0], "last_grace_height"),
    "final": lambda facts: bump(answers(facts, lambda row, _: row["status"] == 200)[-1]["body"], "sequence"),
    "fitting": accept(lambda _, request: request["intent"] in ("forged", "altered", "stranger")),
    "one_id": accept(lambda row, _: row["status"] == 409),
    "numbered": renumber(lambda sequence: sequence + (sequence > 5)),
    "real_time": renumber(lambda sequence: sequence or 10**6),
    "logged": lambda facts: bump(facts.accepted[0], "position", -1),
    "funded": lambda facts: facts.opening.clear(),
    "paid": swap_two_payouts,
    "mined": unmine_a_payout,
    "prompt": lambda facts: bump(vars(facts.payments[0]), "time", 120_000),
    "threshold": lambda facts: bump(facts.epochs[1], "threshold", -1),
    "nonces": lambda facts: resubmit(facts, other_signature),
    "disks": leak("file", hex="abcdef" + SECRET.to_hex() + "00"),
    "logs": leak("printed", words=[SECRET.to_hex()]),
    "shape": lambda facts: answers(facts, lambda row, _: row["status"] == 422)[0].update(type="text/plain"),
    "progress": settle_too_soon,
    "events": lambda facts: facts.rows["events"][-1]["items"].pop(5),
    "books": lambda facts: bump(facts.last("/v1/reserves"), "balances"),
    "backed": lambda facts: bump(facts.last("/v1/reserves"), "assets"),
    "retired": lambda facts: facts.happened("retired")[0].update(position=facts.epochs[1]["activated_at"]),
    "alive": lambda facts: facts.rows["life"][0].update(alive=False),
    "healed": lambda facts: facts.rows["ending"][0].update(failure="a payout is stuck"),
}


def report(rows):
    text, missed = json.dumps(rows), 0
    for promise in PROMISES.values():
        for clause in promise.CLAUSES:
            facts = Facts(json.loads(text))
            TAMPERINGS[clause](facts)
            if not any(name == clause and not holds for name, holds, _ in promise.check(facts)):
                print(f"a falsified record passed: {promise.CLAUSES[clause]}")
                missed += 1
    print(f"tampering: {len(TAMPERINGS) - missed} passed, {missed} failed")
    return not missed
