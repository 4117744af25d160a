"""P4. An accepted withdrawal is paid, in order, and is never dropped. Nothing else is paid."""

from collections import Counter, defaultdict
from itertools import pairwise, zip_longest

CLAUSES = {
    "final": "a request is decided, and the same way at every gateway, before and after expiry and wipes",
    "fitting": "a request's answer is one that its kind allows, and an invalid one never reached the log",
    "one_id": "of two requests under one id, one is decided and the other gets 409",
    "numbered": "sequence numbers have no gap or repeat, and follow the order of the log",
    "real_time": "a request first sent after another's 200 has a later number",
    "logged": "an accepted request is on the certified log at the position named, within its lifetime",
    "funded": "a request is accepted only if what is available covers it, and refused for that only if it does not",
    "paid": "the n-th payment to leave the federation, in one output or in parts, is withdrawal n, with its script and exact amount",
    "mined": "a payout is in the final chain once",
    "prompt": "the ledger took a withdrawal within 2 minutes of its acceptance",
}

INVALID = ("forged", "altered", "other_federation", "other_network", "stranger")
REFUSED = {
    "dust": "dust",
    "overdraft": "insufficient_balance",
    "to_federation": "bad_destination",
    "expired": "expired",
}


def outcome(answer):
    return answer["status"], answer["body"].get("code"), answer["body"].get("sequence")


def check(facts):
    yield from check_answers(facts)
    yield from check_order(facts)
    mined = Counter(transaction.txid for _, transaction in facts.mined)
    for txid in {part.txid for payment in facts.payments for part in payment.parts}:
        yield "mined", mined[txid] == 1, txid
    for request, paid in zip_longest(facts.accepted, facts.payments):
        holds = request and paid and (request["script"], request["amount"]) == (paid.script, paid.amount)
        yield "paid", holds, (request, paid)
        if holds:
            yield "prompt", paid.time - min(facts.log[request["position"]].time, request["told"]) <= 120_000, request


def is_fitting(facts, request, answer):
    status, code, _ = outcome(answer)
    if request["intent"] in INVALID:
        return status == 400 and not facts.places[request["signature"]] and not facts.entries["forged"]
    if (status, code) == (422, "expired"):
        return answer["received"] > facts.time_of(request) + facts.params.request_lifetime_s * 1000
    if facts.payee_of(request):  # `transfers.decided` has the exact answer.
        return status in (200, 422) or (status, request["intent"]) == (409, "conflict")
    if request["intent"] == "overdraft" and facts.params.outflow_limit:  # The limit is tried before the balance.
        return (status, code) == (422, "over_limit")
    if request["intent"] in REFUSED:
        return (status, code) == (422, REFUSED[request["intent"]])
    is_refusal = status == 422 and code in ("insufficient_balance", "not_available")
    is_refusal = is_refusal or (facts.params.fee_cover_percent and (status, code) == (422, "fee_too_low"))
    is_refusal = is_refusal or (facts.params.outflow_limit and (status, code) == (422, "over_limit"))
    return status == 200 or is_refusal or (status, request["intent"]) == (409, "conflict")


def check_answers(facts):
    gateways, rivals = {row["gateway"] for row in facts.rows["events"]}, defaultdict(list)
    for request, answers in zip(facts.requests, facts.decisions):
        outcomes = {outcome(answer) for answer in answers}
        asked = {answer["gateway"] for answer in answers if answer["final"]}
        yield "final", len(outcomes) == 1 and asked == gateways, (request, outcomes)
        yield "fitting", all(is_fitting(facts, request, answer) for answer in answers), (request, outcomes)
        if answers and request["intent"] == "conflict":
            rivals[request["id"]].append(outcome(answers[0]))
        if facts.payee_of(request):
            continue
        if answers and (code := outcome(answers[0])[1]) in ("insufficient_balance", "not_available"):
            yield "funded", code in refusals_on_funds(facts, request, answers[0]["body"]["position"]), request
    for id, outcomes in rivals.items():
        both_expired = {code for _, code, _ in outcomes} == {"expired"}
        yield "one_id", both_expired or [status for status, _, _ in outcomes].count(409) == 1, (id, outcomes)


def refusals_on_funds(facts, request, position):
    """The flat fee is tried first. A refusal for the price does not say what that was, but it was within the bound."""
    flat = facts.params_at(position).withdrawal_fee
    if (verdict := verdict_on_funds(facts, request, position, flat)) != "covered":
        return {verdict}
    verdict = verdict_on_funds(facts, request, position, request.get("max_fee", flat))
    is_young = verdict == "insufficient_balance" and facts.young_credit(request["account"], position)
    return {verdict, "not_available"} if is_young else {verdict}


def verdict_on_funds(facts, request, position, fee):
    if not (place := facts.place(request, position)):
        return "not on the log"
    left = facts.balance_before(request["account"], place) - request["amount"] - fee
    if left < 0:
        return "insufficient_balance"
    return "not_available" if left < facts.young_credit(request["account"], position) else "covered"


def check_order(facts):
    first_sent = {}
    for answer in sorted(facts.rows["answer"], key=lambda answer: answer["sent"]):
        first_sent.setdefault(answer["request"], answer["sent"])
    places = [facts.place(request, request["position"]) for request in facts.accepted]
    latest_send = 0
    for sequence, (request, (before, place)) in enumerate(zip(facts.accepted, pairwise([None, *places]))):
        yield "numbered", request["sequence"] == sequence and (not (before and place) or before < place), request
        yield "real_time", latest_send <= request["told"], request
        latest_send = max(latest_send, first_sent[request["number"]])
        age_ms = facts.log[request["position"]].time - facts.time_of(request)
        yield "logged", place and -2000 <= age_ms <= facts.params.request_lifetime_s * 1000, request
        yield "funded", verdict_on_funds(facts, request, request["position"], request["fee"]) == "covered", request
