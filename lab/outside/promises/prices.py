"""Each user pays the price of docs/protocol.md, at the rate that the members' reports on the log give."""

from functools import cache
from statistics import median_low

import memos

from facts import NEVER
from record import HOOK
from terms import priority_fee

CLAUSES = {
    "capped": "an accepted request paid no more than it signed for, and every answer gave the same `fee`",
    "price": "its `fee` is the documented price, for its place in its payout",
    "priority": "a signed `priority_fee` was charged in full and once, on top of that price",
    "too_low": "`fee_too_low` names a documented price, which is above what was signed for",
    "quoted": "a quote is the price of starting a batch, and its `max_fee` the documented bound",
    "deposit_fee": "a deposit paid the documented fee if it was credited or lacks only a memo, and otherwise at its release",
    "available": "what was shown as `available` is the balance, less the credit of young deposits",
}

PAYOUT_VBYTES, INPUT_VBYTES, PIECE_VBYTES, MIN_PIECE, MAX_PARTS, LAG_MS = 124, 58, 101, 100_000, 10, 2_000


def check(facts):
    params, (payout_rate, price_rate) = facts.params, rates(facts)

    def prices(request, position, rate, starts, inputs=NEVER):
        """In ascending order of the inputs charged for, beside a new payout's first."""
        terms, caps = facts.params_at(position), []
        # The books move within a block, so the figure of either end will do.
        for at in (position - 1, position):
            caps.append(request["amount"] // max(1_000_000, balances(at) // terms.max_coins))
        most = min(inputs, max(caps), MAX_PARTS * max_inputs(terms) - 1)
        bare = (price(terms, rate, request["script"], starts, further + starts) for further in range(most + 1))
        return [each + priority_fee(request) for each in bare]

    @cache
    def balances(position):
        return sum(facts.balance_after(account, position) for account in list(facts.movements))

    @cache
    def vault(position):
        reserve = sum(change for at, change in facts.reserve_changes.items() if at <= position)
        return balances(position) + max(reserve, 0)

    def is_deposit_fee(fee, deposit, position, rate):
        amount, own = deposit["amount"], fee_at(max(rate, params.max_fee_rate * 100), INPUT_VBYTES)
        pieces = (max(max(vault(at), amount) // params.pool_coins, MIN_PIECE) for at in (position - 1, position))
        least, most = sorted(amount * PIECE_VBYTES // piece for piece in pieces)
        shares = (fee_at(rate, vbytes) for vbytes in range(least, most + 1))
        limit = min(amount, cover(params, own) + amount // 1000, max(cover(params, own), amount - 330))
        return fee in (min(limit, cover(params, own + share)) for share in shares)

    for request, paid in zip(facts.accepted, facts.payments):
        told = {answer["body"].get("fee") for answer in facts.decisions[request["number"]]}
        position, flat = request["position"], facts.params_at(request["position"]).withdrawal_fee
        yield "capped", told == {request["fee"]} and request["fee"] <= request.get("max_fee", flat), (request, told)
        further = sum(len(facts.taken[part.txid][0].inputs) for part in paid.parts) - 1
        due = prices(request, position, price_rate[position - 1], paid.vout == 0, further)
        yield "priority" if priority_fee(request) else "price", request["fee"] in due, (request, due[:5])
    for request, answers in zip(facts.requests, facts.decisions):
        if facts.payee_of(request):
            continue
        for body in (answer["body"] for answer in answers if answer["body"].get("code") == "fee_too_low"):
            position, flat = body["position"], facts.params_at(body["position"]).withdrawal_fee
            due = [each for starts in (0, 1) for each in prices(request, position, price_rate[position - 1], starts)]
            yield "too_low", body["price"] in due and body["price"] > request.get("max_fee", flat), (request, body)
    for quote in facts.rows["quote"]:
        position, fee, max_fee = (quote["body"][field] for field in ("position", "fee", "max_fee"))
        doubled = prices(quote, position + 1, clamp(params, 2 * payout_rate[position] + 10_000), True)[-1]
        yield "quoted", max_fee == doubled and fee in prices(quote, position + 1, price_rate[position], True), quote
    for deposit in facts.deposits:
        position, fee = facts.settled_at[deposit["height"]], deposit["fee"]
        pays = deposit["reason"] is None or deposit["reason"] in memos.UNOWNED and deposit["amount"] >= params.min_deposit
        yield "deposit_fee", is_deposit_fee(fee, deposit, position, payout_rate[position]) if pays else fee == 0, deposit
        if (coin := (deposit["txid"], deposit["vout"])) in facts.releases:
            position, fee = facts.releases[coin][0], facts.release_fees[coin]
            yield "deposit_fee", fee == 0 if pays else is_deposit_fee(fee, deposit, position, payout_rate[position - 1]), (deposit, fee)
    for read in (row["body"] for row in facts.reads("/v1/accounts/")):
        young = facts.young_credit(read["account"], read["position"] + 1)
        yield "available", read["available"] == read["balance"] - young, (read, young)


def cover(params, fee):
    return fee * params.fee_cover_percent // 100


def fee_at(rate, vbytes):
    """Rates are in satoshis for 1,000 vB, but for those of the genesis file."""
    return -(-rate * vbytes // 1000)


def max_inputs(params):
    return min(165, (min(10_000, params.block_vbytes // 2) - 120) // INPUT_VBYTES)


def price(params, rate, script, starts, inputs):
    """Of a request that is charged for so many inputs. The script is in hex."""
    payouts = -(-inputs // max_inputs(params)) * starts
    vbytes = PAYOUT_VBYTES * payouts + (9 + len(script) // 2) * max(payouts, 1) + INPUT_VBYTES * (inputs - payouts)
    return params.withdrawal_fee + cover(params, fee_at(rate, vbytes) + HOOK[0] * payouts)


def clamp(params, rate):
    return max(params.min_fee_rate * 1000, min(params.max_fee_rate * 1000, rate))


def estimate(old, reported, committee):
    """A report of 0 has no estimate."""
    known, liars = sorted(filter(None, reported)), len(committee["members"]) - committee["threshold"]
    if len(known) >= committee["threshold"]:
        return median_low(known)
    return min(max(old, known[-1 - liars]), known[liars]) if len(known) > liars else old


def rates(facts):
    """The rate of payouts and the rate in prices, at the end of each position."""
    params, uptime, activations = facts.params, facts.uptime, {each["activated_at"]: each for each in facts.epochs}
    payout_rate, price_rate, reports, committee, rate, set_at = {}, {}, {}, None, None, None
    market = params.min_fee_rate * 1000
    for position, block in facts.log.items():
        is_settling = any(entry.kind == "chunk" for entry in block.entries)
        for report in (entry for entry in block.entries if entry.kind == "report"):
            if report.author not in reports or report.attests > reports[report.author].attests:
                reports[report.author], is_settling = report, True
        if position in activations:
            ceremony = facts.ceremony_of(activations[position]["epoch"])
            committee = facts.committee(ceremony)
            market = estimate(market, observed_at_activation(facts, ceremony, position), committee)
        if not committee:
            continue
        latest = (reports[card["identity"]] for card in committee["members"] if card["identity"] in reports)
        present = [each.fee_rate for each in latest if uptime[position] - uptime[each.position] <= params.presence_ms]
        if is_settling and len(present) >= committee["threshold"]:
            market = estimate(market, present, committee)
        payout_rate[position] = clamp(params, market + market // 4 + 2_000)
        if rate is None or rate >= payout_rate[position] or uptime[position] - set_at > LAG_MS:
            rate, set_at = payout_rate[position], uptime[position]
        price_rate[position] = rate
    return payout_rate, price_rate


def observed_at_activation(facts, ceremony, position):
    """The members that were ready are those that the events name before the activation."""
    index = next(event["index"] for event in facts.happened("activated") if event["position"] == position)
    events = (event for event in facts.happened("member_ready") if event["ceremony"] == ceremony["ceremony"])
    ready = {event["member"] for event in events if (event["position"], event["index"]) < (position, index)}
    authors = {card["identity"] for card in facts.committee(ceremony)["members"] if card["name"] in ready}
    proofs = (proof for proof in reversed(facts.entries["share_proof"]) if proof.ceremony == ceremony["ceremony"])
    return {proof.author: proof.fee_rate for proof in proofs if proof.author in authors}.values()
