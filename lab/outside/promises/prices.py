"""Each user pays the price of docs/protocol.md, at the rate that the members' reports on the log give."""

from functools import cache
from statistics import median_low

import memos

from .transactions import uptimes

CLAUSES = {
    "capped": "an accepted request paid no more than it signed for, and every answer gave the same `fee`",
    "price": "its `fee` is the documented price, for its place in its payout",
    "too_low": "`fee_too_low` names a documented price, which is above what was signed for",
    "quoted": "a quote is the price of starting a batch, and its `max_fee` the documented bound",
    "deposit_fee": "a deposit paid the documented fee if it was credited or lacks only a memo, and otherwise at its release",
    "available": "what was shown as `available` is the balance, less the credit of young deposits",
}

BATCH_VBYTES, INPUT_VBYTES, MAX_INPUTS, LAG_MS = 212, 58, 172, 2_000
SPLIT_VBYTES, MIN_PIECE = 60, 100_000
CHILD_VBYTES, SWEEP_VBYTES, OPEN_BATCHES_VBYTES = 1_226, 366, 13_000


def check(facts):
    params, (payout_rate, price_rate) = facts.params, rates(facts)

    def prices(request, position, flat, rate, starts, inputs=MAX_INPUTS):
        """In ascending order of further inputs. Those and pieces together have a limit."""
        sizes = [9 + len(request["script"]) // 2 + BATCH_VBYTES * start for start in starts]
        limit = request["amount"] // max(1_000_000, balances(position) // params.max_coins)
        further = {
            min(INPUT_VBYTES * count + vbytes, INPUT_VBYTES * limit)
            for count in range(min(inputs, limit) + 1)
            for vbytes in (split_vbytes(request["amount"], position) if limit else [0])
        }
        return [flat + cover(params, rate * (v + more)) for more in sorted(further) for v in sizes]

    @cache
    def balances(position):
        return sum(facts.balance_after(account, position) for account in list(facts.movements))

    @cache
    def vault(position):
        reserve = sum(change for at, change in facts.reserve_changes.items() if at <= position)
        return balances(position) + max(reserve, 0)

    def split_vbytes(amount, position):
        """The books move within a block, so each figure between those of its two ends will do."""
        pieces = (max(max(vault(at), amount) // params.pool_coins, MIN_PIECE) for at in (position - 1, position))
        least, most = sorted(amount * SPLIT_VBYTES // piece for piece in pieces)
        return range(least, most + 1)

    @cache
    def may_be_uninsured(position, percent):
        """Whether the reserve may have lacked this share of the exposure, by an upper bound on that."""
        born = (facts.planned_at.get(txid) or facts.settlement_of(txid) for txid, _ in facts.coins)
        coins, vbytes = 1 + sum(at <= position for at in born), OPEN_BATCHES_VBYTES
        for txid, (transaction, _) in facts.taken.items():
            coins -= len(transaction.inputs) * (facts.settlement_of(txid) < position)
            if facts.planned_at.get(txid, 0) <= position <= facts.settlement_of(txid):
                vbytes += CHILD_VBYTES + 101 * (len(transaction.outputs) + 1)
        exposure = params.max_fee_rate * (vbytes + INPUT_VBYTES * coins + SWEEP_VBYTES * -(-coins // 200))
        reserve = min(sum(change for at, change in facts.reserve_changes.items() if at <= end) for end in (position - 1, position))
        return params.fee_cover_percent >= 100 and reserve - params.reserve_floor < exposure * percent // 100

    def is_prepaid(fee, request, position, flat, inputs=range(MAX_INPUTS + 1)):
        """What the reserve cannot insure goes alone, and pays for every input at the highest rate."""
        own = 9 + len(request["script"]) // 2 + BATCH_VBYTES
        due = prices(request, position, flat, params.max_fee_rate, [True], max(inputs))
        due += [flat + cover(params, params.max_fee_rate * (own + INPUT_VBYTES * count)) for count in inputs]
        return fee in due and may_be_uninsured(position, 100)

    def is_deposit_fee(fee, deposit, position, rate):
        """Each is under a hundredth of a piece, and so pays for its input alone."""
        usual, prepaid = (min(deposit["amount"], cover(params, INPUT_VBYTES * each)) for each in (rate, params.max_fee_rate))
        prepaid = max(prepaid, min(deposit["amount"], dearest_coin(params)))
        return fee == usual or fee == prepaid and may_be_uninsured(position, 125)

    for request, paid in zip(facts.accepted, facts.payments):
        told = {answer["body"].get("fee") for answer in facts.decisions[request["number"]]}
        position, flat = request["position"], facts.params_at(request["position"]).withdrawal_fee
        yield "capped", told == {request["fee"]} and request["fee"] <= request.get("max_fee", flat), (request, told)
        further = len(facts.taken[paid.txid][0].inputs) - 1
        due = prices(request, position, flat, price_rate[position - 1], [paid.vout == 0], further)
        is_due = request["fee"] in due or paid.vout == 0 and is_prepaid(request["fee"], request, position, flat, [further])
        yield "price", is_due, (request, due)
    for request, answers in zip(facts.requests, facts.decisions):
        if facts.payee_of(request):
            continue
        for body in (answer["body"] for answer in answers if answer["body"].get("code") == "fee_too_low"):
            position, flat = body["position"], facts.params_at(body["position"]).withdrawal_fee
            due = prices(request, position, flat, price_rate[position - 1], [False, True])
            is_due = body["price"] in due or is_prepaid(body["price"], request, position, flat)
            yield "too_low", is_due and body["price"] > request.get("max_fee", flat), (request, body, due)
    for quote in facts.rows["quote"]:
        position, fee, max_fee = (quote["body"][field] for field in ("position", "fee", "max_fee"))
        flat = facts.params_at(position + 1).withdrawal_fee
        doubled = prices(quote, position, flat, clamp(params, 2 * payout_rate[position] + 10), [True])[-1]
        is_bound = max_fee == max(doubled, fee + (fee - flat) // 4)
        # Near the end of the reserve's cover, the bound is that of the prepaid price.
        dearer = flat + -(-(max_fee - flat) * 4 // 5)
        is_bound |= max_fee > doubled and may_be_uninsured(position, 135) and dearer in prices(quote, position, flat, params.max_fee_rate, [True])
        is_bound |= may_be_uninsured(position, 135) and max_fee == prices(quote, position, flat, params.max_fee_rate, [True])[-1]
        is_due = fee in prices(quote, position, flat, price_rate[position], [True]) or is_prepaid(fee, quote, position, flat)
        yield "quoted", is_bound and is_due, (quote, doubled)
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


def dearest_coin(params):
    """A coin's input and its share of the rest of a sweep, at the highest rate."""
    full_sweep = min(200, min(95_000, params.block_vbytes // 2) // 2 // INPUT_VBYTES)
    return INPUT_VBYTES * params.max_fee_rate - (-SWEEP_VBYTES * params.max_fee_rate // full_sweep)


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
