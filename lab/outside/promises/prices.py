"""Each user pays the price of docs/protocol.md, at the rate that the members' reports on the log give.

The reserve pays for a later rise in fees, within its patience.
"""

from collections import defaultdict
from functools import cache
from statistics import median_low

from .outsiders import blocks_missed
from .transactions import uptimes

CLAUSES = {
    "capped": "an accepted request paid no more than it signed for, and every answer gave the same `fee`",
    "price": "its `fee` is the documented price, for its place in its payout",
    "too_low": "`fee_too_low` names a documented price, which is above what was signed for",
    "quoted": "a quote is the price of starting a batch, and its `max_fee` the documented bound",
    "deposit_fee": "a deposit paid the documented fee if it was credited or lacks only a memo, and otherwise nothing",
    "available": "what was shown as `available` is the balance, less the credit of young deposits",
    "patience": "while fees stayed up, a payout was mined within `fee_patience_blocks`, a pinned one too",
    "thrift": "and none had its last child, which pays the highest rate, until that patience had nearly run out",
}

BATCH_VBYTES, INPUT_VBYTES, MAX_INPUTS, LAG_MS = 212, 58, 172, 2_000
SPLIT_VBYTES, MIN_PIECE = 60, 100_000


def check(facts):
    params, (payout_rate, price_rate) = facts.params, rates(facts)

    def prices(request, position, rate, starts, inputs=MAX_INPUTS):
        """In ascending order of further inputs. In this vault, those and pieces may come to one input for each 0.01 BTC."""
        sizes = [9 + len(request["script"]) // 2 + BATCH_VBYTES * start for start in starts]
        limit = request["amount"] // 1_000_000
        further = {
            min(INPUT_VBYTES * count + vbytes, INPUT_VBYTES * limit)
            for count in range(min(inputs, limit) + 1)
            for vbytes in (split_vbytes(request["amount"], position) if limit else [0])
        }
        return [params.withdrawal_fee + cover(params, rate * (v + more)) for more in sorted(further) for v in sizes]

    @cache
    def vault(position):
        reserve = sum(change for at, change in facts.reserve_changes.items() if at <= position)
        return sum(facts.balance_after(account, position) for account in list(facts.movements)) + max(reserve, 0)

    def split_vbytes(amount, position):
        """The books move within a block, so each figure between those of its two ends will do."""
        pieces = (max(max(vault(at), amount) // params.pool_coins, MIN_PIECE) for at in (position - 1, position))
        least, most = sorted(amount * SPLIT_VBYTES // piece for piece in pieces)
        return range(least, most + 1)

    for request, paid in zip(facts.accepted, facts.payments):
        told = {answer["body"].get("fee") for answer in facts.decisions[request["number"]]}
        yield "capped", told == {request["fee"]} and request["fee"] <= bound(params, request), (request, told)
        further = len(facts.taken[paid.txid][0].inputs) - 1
        due = prices(request, request["position"], price_rate[request["position"] - 1], [paid.vout == 0], further)
        yield "price", request["fee"] in due, (request, due)
    for request, answers in zip(facts.requests, facts.decisions):
        for body in (answer["body"] for answer in answers if answer["body"].get("code") == "fee_too_low"):
            due = prices(request, body["position"], price_rate[body["position"] - 1], [False, True])
            yield "too_low", body["price"] in due and body["price"] > bound(params, request), (request, body, due)
    for quote in facts.rows["quote"]:
        position, fee, max_fee = (quote["body"][field] for field in ("position", "fee", "max_fee"))
        doubled = prices(quote, position, clamp(params, 2 * payout_rate[position] + 10), [True])[-1]
        is_bound = max_fee == max(doubled, fee + (fee - params.withdrawal_fee) // 4)
        yield "quoted", is_bound and fee in prices(quote, position, price_rate[position], [True]), (quote, doubled)
    for deposit in facts.deposits:
        # Each is under a hundredth of a piece, and so pays for its input alone.
        due = min(deposit["amount"], cover(params, INPUT_VBYTES * payout_rate[facts.settled_at[deposit["height"]]]))
        pays = deposit["reason"] is None or deposit["reason"] == "no_memo" and deposit["amount"] >= params.min_deposit
        yield "deposit_fee", deposit["fee"] == due * pays, (deposit, due)
    for read in (row["body"] for row in facts.reads("/v1/accounts/")):
        young = facts.young_credit(read["account"], read["position"] + 1)
        yield "available", read["available"] == read["balance"] - young, (read, young)
    yield from check_patience(facts)


def check_patience(facts):
    span, patience = facts.span("patient"), facts.params.fee_patience_blocks
    children = defaultdict(list)
    times = {txid: facts.log[position].time for txid, position in facts.planned_at.items()}
    for plan in (plan for plan in facts.plans if "child" in plan["purpose"] and times[plan["txid"]] <= span["end"]):
        children[plan["purpose"]["child"]["parent"]].append(facts.highest_tip(times[plan["txid"]]))
    for txid in (plan["txid"] for plan in facts.plans if plan["payments"] and times[plan["txid"]] <= span["end"]):
        yield "patience", blocks_missed(facts, txid, times[txid], span["end"]) < patience, txid
        if len(tips := children[txid]) > 1:
            # Our tip may have been a block ahead of the federation's when the first was planned.
            yield "thrift", tips[-1] - tips[0] >= patience - 2 - 1, (txid, tips)


def bound(params, request):
    return request.get("max_fee", params.withdrawal_fee)


def cover(params, fee):
    return fee * params.fee_cover_percent // 100


def clamp(params, rate):
    return max(params.min_fee_rate, min(params.max_fee_rate, rate))


def rates(facts):
    """The rate of payouts and the rate in prices, at the end of each position."""
    params, uptime, activations = facts.params, uptimes(facts), {each["activated_at"]: each for each in facts.epochs}
    payout_rate, price_rate, reports, committee, market, rate, set_at = {}, {}, {}, None, None, None, None
    for position, block in facts.log.items():
        is_settling = any(entry.kind == "chunk" for entry in block.entries)
        for report in (entry for entry in block.entries if entry.kind == "report"):
            if report.author not in reports or report.attests > reports[report.author].attests:
                reports[report.author], is_settling = report, True
        if position in activations:
            ceremony = facts.ceremony_of(activations[position]["epoch"])
            committee, market = facts.committee(ceremony), observed_at_activation(facts, ceremony, position)
        if not committee:
            continue
        latest = (reports[card["identity"]] for card in committee["members"] if card["identity"] in reports)
        present = [each.fee_rate for each in latest if uptime[position] - uptime[each.position] <= params.presence_ms]
        if is_settling and len(present) >= committee["threshold"]:
            market = median_low(present)
        market = clamp(params, market)
        payout_rate[position] = clamp(params, market + market // 4 + 2)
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
    return median_low({proof.author: proof.fee_rate for proof in proofs if proof.author in authors}.values())
