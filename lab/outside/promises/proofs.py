"""What a depositor or an auditor can check with no trust in a gateway."""

import proof

CLAUSES = {
    "vouched": "a proof that a gateway gave passes the documented check, from the genesis file alone",
    "sheets": "each header in it names this log's block and time, and the key that was active there, or none in a halt",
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
        active = keys[-1]["group_key"] if keys else ""
        # A halt ends at some point between the vote and the next settled block, with no event of its own.
        allowed = {"block_settled": [active], "halted": [""], "resumed": ["", active]}
        past = [it["type"] for it in facts.events if it["type"] in allowed and it["position"] <= sheet.position]
        due = allowed[past[-1]] if past else [active]
        yield "sheets", (sheet.block, sheet.time) == (block.hash, block.time) and sheet.active in due, sheet.number
    if number is not None:
        request, answer = facts.requests[number], facts.decisions[number][0]
        fate = contents and proof.fate_of(request, facts.federation, contents)
        holds = answer["status"] != 200 if fate == "never" else fate and fate.items() <= answer["body"].items()
        yield "fates", holds, (request, fate, answer["body"])
