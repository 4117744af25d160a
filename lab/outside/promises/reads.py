"""What the documents promise besides: true reads, books that match the ledger, and failures that cost only time."""

import re
from collections import defaultdict
from itertools import groupby, pairwise

from facts import NEVER
from record import HOOK

from .prices import INPUT_VBYTES, cover

CLAUSES = {
    "shape": "an answer has a documented status and a position, and an error is problem+json with a code",
    "progress": "a withdrawal that was read is as decided, and no further along than the ledger had it",
    "onward": "a withdrawal's status never goes back from one position to a later one, at any gateway",
    "pages": "the list of withdrawals, with each page from another gateway, is that of the 200s",
    "events": "a gateway's event stream is the same as every other's, a wiped one's too",
    "books": "reserves that were read add up, and owe what our own books owe at that position",
    "reserve": "the reserve that was read is what was paid in, plus withdrawal fees, less the ledger fees and hooks planned",
    "backed": "at the end, the reported assets are exactly the federation's unspent coins on the ledger",
    "retired": "an epoch retired only once its window and every spend of its coins had settled, but for those not worth one",
    "leave": "a member was told that it may leave only while every epoch that it was in had retired and bequeathed its keys",
    "alive": "a node ran until we ended it",
    "healed": "after the faults, all was decided, settled and retired with no operator's help",
}

STAGES = ["accepted", "broadcast", "settled"]


def check(facts):
    for row in facts.rows["answer"] + facts.rows["read"]:
        if row["status"]:
            yield "shape", is_well_formed(facts, row), row
    yield from check_progress(facts)
    yield from check_onward(facts)
    yield from check_pages(facts)
    for row in facts.rows["events"]:
        yield "events", row["items"] == facts.events, row["gateway"]
    yield from check_books(facts)
    yield from check_reserve(facts)
    yield from check_leaving(facts)
    yield from check_recovery(facts)


def check_recovery(facts):
    for row in facts.rows["life"]:
        yield "alive", row["alive"], row
    (ending,) = facts.rows["ending"]
    yield "healed", not ending["failure"] and not facts.last("/v1/status")["halted"], (ending["failure"] or "")[-800:]


def is_well_formed(facts, row):
    allowed = (200, 400, 409, 422, 503) if row["kind"] == "answer" else (200, 404, 503)
    if quoted := re.match(r"/v1/quote\?amount=(\d+)", row.get("path", "")):
        limit = facts.params_at(row["body"]["position"] + 1).outflow_limit
        allowed += (400,) * (row["body"].get("code") == "over_limit" and 0 < limit // 4 < int(quoted[1]))
    if row["status"] == 200:
        return row["type"] == "application/json" and "position" in row["body"]
    is_problem = row["type"] == "application/problem+json" and row["body"]["status"] == row["status"]
    return row["status"] in allowed and is_problem and row["body"]["code"]


def check_progress(facts):
    def path(request):
        return "/v1/withdrawals/{account}/{id}".format(**request)

    accepted = {path(request): (request, paid) for request, paid in zip(facts.accepted, facts.payments)}
    refused = {
        path(request): answers[0]["body"]["position"]
        for request, answers in zip(facts.requests, facts.decisions)
        if answers and answers[0]["status"] == 422 and answers[0]["body"]["code"] != "expired"
        if not facts.payee_of(request)
    }
    for row in facts.reads("/v1/withdrawals/", (200, 404)):
        read, (request, paid) = row["body"], accepted.get(row["path"], (None, None))
        if request and request["position"] <= read["position"]:
            is_settled = all(facts.settlement_of(part.txid) <= read["position"] for part in paid.parts)
            due = ["settled"] if is_settled else ["accepted"] + ["broadcast"] * (paid.time <= row["received"])
            outputs = [(paid.txid, paid.vout)] + [(None, None)] * (read["status"] == "accepted")
            holds = read["status"] in due and read["sequence"] == request["sequence"]
            holds = holds and (read["txid"], read["vout"]) in outputs
        else:
            holds = read["status"] == ("refused" if refused.get(row["path"], NEVER) <= read["position"] else 404)
        yield "progress", holds, (row, request, paid)


def check_onward(facts):
    seen = defaultdict(set)
    for row in facts.reads("/v1/withdrawals/"):
        if row["body"]["status"] != "refused":
            seen[row["path"]].add((row["body"]["position"], STAGES.index(row["body"]["status"])))
    for path, reads in seen.items():
        for (position, stage), (later, its_stage) in pairwise(sorted(reads)):
            yield "onward", position < later and stage <= its_stage, (path, position, later)


def check_pages(facts):
    listed = [item for row in facts.reads("/v1/withdrawals?") for item in row["body"]["items"]]
    yield "pages", len(listed) == len(facts.accepted), (len(listed), len(facts.accepted))
    for item, request, paid in zip(listed, facts.accepted, facts.payments):
        due = {field: request[field] for field in ("account", "id", "address", "amount", "sequence")}
        due |= {"decided_at": request["position"], "txid": paid.txid, "vout": paid.vout}
        yield "pages", due.items() <= item.items(), (item, due)


def check_books(facts):
    for books in (row["body"] for row in facts.reads("/v1/reserves")):
        position = books["position"]
        balances = sum(facts.balance_after(account, position) for account in list(facts.movements))
        settled = [each for each in facts.deposits if facts.settled_at[each["height"]] <= position]
        released = {coin for coin, (at, _) in facts.releases.items() if at <= position}
        settled = [each for each in settled if (each["txid"], each["vout"]) not in released]
        held = sum(each["amount"] - each["fee"] for each in settled if each["status"] == "held")
        owed = balances + held + books["unsettled"]["amount"]
        holds = (books["balances"], books["held"]["amount"], books["assets"]) == (
            balances,
            held,
            owed + books["reserve"],
        )
        yield "books", holds, (books, balances, held)

    yield "backed", facts.last("/v1/reserves")["assets"] == facts.unspent, (facts.last("/v1/reserves"), facts.unspent)

    # Moving a held coin is a best effort.
    coins = {coin: output for coin, output in facts.settled_coins.items() if coin not in facts.held}
    moves = {txid for txid, (transaction, _) in facts.taken.items() if facts.held.issuperset(transaction.inputs)}
    for event in facts.happened("retired"):
        epoch = facts.epochs[event["epoch"]]
        its = [coin for coin, (_, script) in coins.items() if facts.epoch_of[script] is epoch]
        # No epoch waits for a move, so one can reach it after it has retired.
        its = [coin for coin in its if coin[0] not in moves or facts.settlement_of(coin[0]) <= event["position"]]
        for height in [epoch["last_grace_height"]] + [facts.spent_at.get(coin) for coin in its]:
            yield "retired", facts.settled_at.get(height, NEVER) <= event["position"], (event, height)
    # With prices on, a gift that is not worth its input at the highest rate is left as it settles.
    gifts = {(event["position"], event["deposit"]["outpoint"]) for event in facts.happened("reserve_funded")}
    least_gift = cover(facts.params, facts.params.max_fee_rate * INPUT_VBYTES)
    left = (
        event
        for event in facts.happened("coin_left")
        if not ((event["position"], event["coin"]["outpoint"]) in gifts and event["coin"]["amount"] < least_gift)
    )
    for position, events in groupby(left, lambda event: event["position"]):
        amounts = [event["coin"]["amount"] for event in events]
        rates = {report.author: report.fee_rate for report in facts.entries["report"] if report.position <= position}
        rate = min(max(rates.values()) / 1000 + 1, facts.params.max_fee_rate)
        yield "retired", sum(amounts) < rate * (67 + 58 * len(amounts)) + 330 + HOOK[0], (position, amounts, rate)


def check_reserve(facts):
    for books in (row["body"] for row in facts.reads("/v1/reserves")):
        due = sum(change for position, change in facts.reserve_changes.items() if position <= books["position"])
        yield "reserve", books["reserve"] == due, (books["position"], books["reserve"], due)


def check_leaving(facts):
    retired_at = {event["epoch"]: event["position"] for event in facts.happened("retired")}
    for read in (row["body"] for row in facts.reads("/v1/members")):
        begun = (epoch for epoch in facts.epochs if epoch["activated_at"] <= read["position"])
        unretired = (epoch for epoch in begun if read["position"] < retired_at.get(epoch["epoch"], NEVER))
        holders = {epoch["epoch"]: epoch for epoch in facts.epochs if epoch["activated_at"] <= read["position"]}
        for event in facts.happened("inherited"):
            if event["position"] <= read["position"]:
                holders[event["epoch"]] = facts.epochs[event["heirs"]]
        needed = {name for epoch in [*unretired, *holders.values()] for name in epoch["members"]}
        for member in read["items"]:
            if member["switch_off"] == "for_good":
                yield "leave", member["name"] not in needed, member
