"""The second step: a record against each promise.

Each module names its `CLAUSES`, and its `check` yields `(clause, holds, about what)` once for each piece of evidence.
"""

from collections import Counter, defaultdict

from conformance import batches
from facts import Facts

from . import archive, books, brake, coins, deposits, fairness, keys, log, loss, operators, outsiders, parts, patience
from . import prices, proofs, reads, rules, secrets, solvency, sponsors, transactions, transfers, volumes, withdrawals

PROMISES = {"P1": coins, "P2": keys, "P3": deposits, "P4": withdrawals, "P5": secrets}
PROMISES |= {"Transactions": transactions, "The log": log, "Reads and recovery": reads, "The rules": rules}
PROMISES |= {"Sponsors": sponsors, "The planner, as documented": batches}
BOOKS = {"Addresses and statements": books}
BY_PROFILE = {
    "faults": PROMISES | BOOKS | {"Parts": parts},
    "rounds": PROMISES | BOOKS,
    "hostile": PROMISES | {"A hostile ledger": outsiders, "Solvency": solvency, "Alarms and lists": operators},
    "priced": PROMISES
    | BOOKS
    | {"Prices": prices, "Parts": parts, "Patience": patience, "Solvency": solvency, "Fairness": fairness},
    "amended": PROMISES
    | BOOKS
    | {"Prices": prices, "Solvency": solvency, "Transfers": transfers, "The brake": brake}
    | {"Amendments and releases": volumes, "Proofs": proofs, "The archive": archive},
    # The others take a settled block to be final.
    "lean": {name: PROMISES[name] for name in ("P1", "P2", "P4", "P5", "The log")}
    | {"Solvency": solvency, "A loss": loss},
}
# These need the nodes' processes or disks.
OUT_OF_REACH = {"disks", "logs", "alive", "pruned", "recalled"}


def clauses(promise, facts):
    return {key: text for key, text in promise.CLAUSES.items() if not (facts.is_attached and key in OUT_OF_REACH)}


def weigh(promise, facts):
    evidence, violations = Counter(), defaultdict(list)
    for clause, holds, subject in promise.check(facts):
        evidence[clause] += 1
        if not holds:
            violations[clause].append(subject)
    return evidence, violations


def report(rows):
    """Prints the verdicts. A clause with no evidence has not passed."""
    facts, failed = Facts(rows), 0
    describe(facts)
    promises = BY_PROFILE[facts.profile]
    for name, promise in promises.items():
        evidence, violations = weigh(promise, facts)
        bad = [clause for clause in clauses(promise, facts) if violations[clause] or not evidence[clause]]
        failed += len(bad)
        print(f"{name}: {'BROKEN' if any(violations.values()) else 'UNPROVEN' if bad else 'kept'}")
        for clause, text in clauses(promise, facts).items():
            print(f"  {'FAIL' if clause in bad else 'ok':4} {evidence[clause]:7}  {text}")
            for subject in violations[clause][:3]:
                print(f"{'':16}one of {len(violations[clause])}: {str(subject)[:900]}")
    print(f"{sum(len(clauses(promise, facts)) for promise in promises.values()) - failed} passed, {failed} failed")
    return not failed


def describe(facts):
    def tally(values):
        return ", ".join(f"{count} {value}" for value, count in Counter(values).most_common())

    graces = {(epoch["epoch"], epoch["last_grace_height"]) for epoch in facts.epochs}
    edges = [
        (each, step) for each in facts.deposits for step in (0, 1) if (each["epoch"], each["height"] - step) in graces
    ]
    waits = [paid.time - facts.log[each["position"]].time for each, paid in zip(facts.accepted, facts.payments)]
    if facts.is_attached:
        print("not checked, since the nodes ran elsewhere:", ", ".join(sorted(OUT_OF_REACH)))
    print("faults:", tally(row["action"] for row in facts.rows["fault"]))
    print("ceremonies:", tally(each["phase"] for each in facts.ceremonies), end="; ")
    print(sum(len(each["excluded"]) for each in facts.ceremonies), "dealers excluded")
    print("answers:", tally(f"× {row['status'] or 'none'}" for row in facts.rows["answer"]))
    print("requests:", tally(each[0]["body"].get("code", "accepted") for each in facts.decisions if each))
    print("deposits:", tally(each["reason"] or "credited" for each in facts.deposits), end="; ")
    print(tally(["at a last grace height", "just above one"][step] for _, step in edges))
    print(f"longest wait from acceptance to the ledger: {max(waits, default=0) / 1000:.1f} s")
