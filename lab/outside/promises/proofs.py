"""What a depositor or an auditor can check with no trust in a gateway."""

import proof

CLAUSES = {
    "vouched": "a proof that a gateway gave passes the documented check, from the genesis file alone",
    "sheets": "each header in it names this log's block and time, and the key that was active there",
    "fates": "the fate that it shows is the request's answer: no proof calls a paid request lost, or a lost one paid",
    "provable": "10 s after the last request had expired, each gateway had a proof of every request that we asked about",
    "reserves": "no audit against the ledger failed under the faults, and the last found exactly the unspent coins",
}


def check(facts):
    for row in facts.rows["proof"]:
        about = row["request"], row["gateway"], row["status"]
        if row["final"]:
            yield "provable", row["status"] == 200, about
        if row["status"] != 200:
            continue
        verified = proof.verify(row["body"]["proof"], facts.federation, facts.genesis["committee"])
        yield "vouched", verified, about
        if verified:
            yield from check_meaning(facts, row["request"], *verified)
    # An audit that cannot reach the log or the ledger gives no report.
    for report in filter(None, (row["out"] for row in facts.rows["audit"])):
        yield "reserves", report["ok"] and not report["reserves"]["missing"], report["failure"]
    last = facts.rows["audit"][-1]
    yield "reserves", last["code"] == 0 and last["out"]["reserves"]["unspent"]["amount"] == facts.unspent, last


def check_meaning(facts, number, headers, contents):
    # The last proofs were fetched after the log was exported.
    for sheet in (sheet for sheet in headers if sheet.position in facts.log):
        block, keys = facts.log[sheet.position], [each for each in facts.epochs if each["activated_at"] <= sheet.position]
        due = block.hash, block.time, keys[-1]["group_key"] if keys else ""
        yield "sheets", (sheet.block, sheet.time, sheet.active) == due, sheet.number
    if number is not None:
        request, answer = facts.requests[number], facts.decisions[number][0]
        fate = contents and proof.fate_of(request, facts.federation, contents)
        holds = answer["status"] != 200 if fate == "never" else fate and fate.items() <= answer["body"].items()
        yield "fates", holds, (request, fate, answer["body"])
