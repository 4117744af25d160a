"""A transfer is decided by the table in docs/protocol.md. `deposits.balance` and `reads.books` follow its money."""

from itertools import pairwise, zip_longest

from coincurve import PublicKeyXOnly

from terms import priority_fee

from .prices import price as price_of
from .prices import rates

CLAUSES = {
    "decided": "a transfer got the answer and the price that the documented table gives, at its place on the log",
    "counted": "transfers are numbered apart, with no gap or repeat, in the order of the log",
    "shown": "a transfer that was read is as decided, and their list is that of the 200s",
}


def check(facts):
    _, price_rate = rates(facts)
    decided = {}
    for request, answers in zip(facts.requests, facts.decisions):
        for body in (answer["body"] for answer in answers if facts.payee_of(request)):
            if body.get("code") not in ("expired", "id_conflict"):
                told = body.get("code"), body.get("fee", body.get("price"))
                due = decide(facts, request, body["position"], price_rate[body["position"] - 1])
                yield "decided", told == due, (request, told, due)
                decided["/v1/transfers/{account}/{id}".format(**request)] = body

    places = [facts.place(request, request["position"]) for request in facts.transfers]
    for sequence, (request, (before, place)) in enumerate(zip(facts.transfers, pairwise([(0, 0), *places]))):
        yield "counted", request["sequence"] == sequence and before and place and before < place, request

    for row in facts.reads("/v1/transfers/", (200, 404)):
        read, told = row["body"], decided.get(row["path"])
        if told and told["position"] <= read["position"]:
            due = "refused" if "code" in told else "accepted", told.get("sequence"), told.get("code")
            yield "shown", tuple(map(read.get, ("status", "sequence", "reason"))) == due, (row, told)
        else:
            yield "shown", row["status"] == 404, (row, told)
    listed = [item for row in facts.reads("/v1/transfers?") for item in row["body"]["items"]]
    for item, request in zip_longest(listed, facts.transfers):
        due = request and {field: request[field] for field in ("account", "id", "amount", "fee", "sequence")}
        yield "shown", item and due and (due | {"to": facts.payee_of(request)}).items() <= item.items(), (item, due)


def decide(facts, request, position, rate):
    """The refusal if any, and the price if an answer names it."""
    params, payee, account = facts.params_at(position), facts.payee_of(request), request["account"]
    if not (place := facts.place(request, position)):
        return "not on the log", None
    opens = not any(at < place for at, _ in facts.movements.get(payee, []))
    if payee == account or not is_key(payee):
        return "bad_destination", None
    if request["amount"] < (params.min_deposit if opens else 1):
        return "dust", None
    price = price_of(params, rate, request["script"], opens, 2 * opens) + priority_fee(request)
    if price > request.get("max_fee", params.withdrawal_fee):
        return "fee_too_low", price
    left = facts.balance_before(account, place) - request["amount"] - price
    if left < facts.young_credit(account, position):
        return "insufficient_balance" if left < 0 else "not_available", None
    return None, price


def is_key(text):
    try:
        return bool(PublicKeyXOnly(bytes.fromhex(text)))
    except ValueError:
        return False
