"""What the federation's transactions are made of, and when. P1, P3 and P4 rest on these rules of docs/protocol.md."""

from bisect import bisect_right
from collections import defaultdict
from itertools import groupby, islice, pairwise

from bitcoin import verifies
from facts import NEVER
from record import HOOK

CLAUSES = {
    "form": "a transaction has version 3, spends one key's coins, and has its payments, change to the active key and a hook",
    "fee": "it has at most 165 inputs and 10,000 vB, and pays a rate within the genesis bounds",
    "ripe": "its coins had settled when it was planned",
    "apart": "held coins that are kept apart are spent only with each other, and only to the federation",
    "landed": "a planned transaction is in the final chain, and was shown as settled with its block",
    "batched": "a batch stays open for `batch_interval_ms`, unless that is waived, and no longer than it must",
    "turns": "behind two unsigned turns only a request closed a batch, and left at most 12 payouts and 330 inputs unsigned",
}

MAX_VBYTES, MAX_INPUTS, QUIET_MS, LONGEST_GAP_MS = 10_000, 165, 1_000, 30_000
MAX_UNSIGNED_PAYOUTS = 12


def check(facts):
    for txid, (transaction, _) in facts.taken.items():
        if txid in facts.planned_at and all(coin in facts.coins for coin in transaction.inputs):  # Else P1 fails.
            yield from check_transaction(facts, transaction, facts.planned_at[txid])
    shown = {event["transaction"]["txid"]: (event["height"], event["position"]) for event in facts.happened("settled")}
    for txid in facts.planned_at:
        yield "landed", shown.get(txid) == (facts.mined_at.get(txid), facts.settlement_of(txid)), txid
    yield from check_batches(facts)


def check_transaction(facts, transaction, position):
    txid, inputs, outputs = transaction.txid, transaction.inputs, transaction.outputs
    owners = [facts.epoch_of.get(script) for _, script in outputs[:-1]]
    payments = owners.count(None)
    # A request can close a batch before an activation in the same block.
    active = [facts.epoch_at(position), facts.epoch_at(position - bool(payments))]

    term = sum(event["position"] <= position for event in facts.happened("cut")).to_bytes(4, "little")
    is_plain = (transaction.version, transaction.lock_time, outputs[-1]) == (bytes([3, 0, 0, 0]), term, HOOK)
    signers = {facts.epoch_of[facts.coins[coin][1]]["epoch"] for coin in inputs}
    is_plain = is_plain and set(transaction.sequences) == {255} and len(signers) == 1
    is_plain = is_plain and not any(facts.number_of.get(script) for _, script in outputs)
    has_change = payments < len(owners) and all(owner in active for owner in owners[payments:])
    yield "form", is_plain and has_change, txid

    early = [coin for coin in inputs if facts.settlement_of(coin[0]) > position]
    yield "ripe", not early, (txid, early)

    # What is too small to be change goes to the miner, so the rate is rounded down.
    rate, params = facts.fee(transaction) // transaction.vbytes, facts.params_at(position)
    is_small = transaction.vbytes <= MAX_VBYTES and len(inputs) <= MAX_INPUTS
    yield "fee", is_small and params.min_fee_rate <= rate <= params.max_fee_rate, (txid, rate, transaction.vbytes)

    apart = [coin in facts.held and position < facts.releases.get(coin, [NEVER])[0] for coin in inputs]
    if any(apart):
        yield "apart", all(apart) and not payments, txid


def unsigned_turns(facts):
    """By position, the payouts that were in flight at its end, and for which the log had no valid signatures."""
    offers, unsigned = defaultdict(list), defaultdict(set)
    for entry in facts.entries["signed"]:
        offers[entry.number].append(entry)
    for plan in (plan for plan in facts.plans if plan["payments"] and plan["txid"] in facts.seen):
        txid = plan["txid"]
        spent = [facts.outputs[coin] for coin in facts.seen[txid].inputs]
        messages, keys = list(facts.seen[txid].sighashes(spent)), [script[2:] for _, script in spent]
        whole = (entry for entry in offers[plan["number"]] if len(entry.signatures) == len(messages))
        valid = (entry for entry in whole if all(map(verifies, keys, messages, entry.signatures)))
        end = min([facts.settlement_of(txid), len(facts.log) + 1, *(entry.position for entry in islice(valid, 1))])
        for position in range(facts.planned_at[txid], end):
            unsigned[position].add(txid)
    return unsigned


def longest_gap(facts, uptime):
    """By position, a bound on the gap. For S ÷ F we take twice the longest time to settle, and the fewest free coins."""
    spans = [(position, facts.settlement_of(txid)) for txid, position in facts.planned_at.items()]
    settle_ms = max(uptime[min(settled, len(uptime) - 1)] - uptime[planned] for planned, settled in spans)
    freed = sorted(facts.settlement_of(coin[0]) for coin in facts.coins if coin not in facts.held)
    spent = [(coin, txid) for txid, (transaction, _) in facts.taken.items() for coin in transaction.inputs]
    gone = [facts.planned_at.get(txid, 0) for coin, txid in spent if coin not in facts.held]
    gone = sorted(gone + [event["position"] for event in facts.happened("coin_left")])

    def at(position):
        free = bisect_right(freed, position) - bisect_right(gone, position + 1)
        return min(LONGEST_GAP_MS, 2 * settle_ms // max(1, free))

    return at


def waited(uptime, start, position):
    """The time at `position`, for a batch open since `start`: a block that does not move the clock counts as 25 ms."""
    return uptime[position] + 25 * sum(uptime[at] == uptime[at - 1] for at in range(start, position + 1))


def cannot_pay(facts, epoch, position, uptime):
    """Whether this is an old key, and fewer than t of its members have reported lately."""
    if facts.epoch_at(position)["epoch"] == epoch:
        return False
    committee = facts.committee(facts.ceremony_of(epoch))
    reports = (each for each in facts.entries["report"] if each.position <= position)
    present = {each.author for each in reports if uptime[position] - uptime[each.position] <= facts.params.presence_ms}
    return sum(card["identity"] in present for card in committee["members"]) < committee["threshold"]


def check_batches(facts):
    uptime, interval = facts.uptime, facts.params.batch_interval_ms
    gap_at, unsigned = longest_gap(facts, uptime), unsigned_turns(facts)
    batches = groupby(zip(facts.payments, facts.accepted), lambda pair: pair[0].txid)
    firsts = [(txid, next(pairs)[1]) for txid, pairs in batches if txid in facts.planned_at]
    signers = {plan["txid"]: plan["signer"] for plan in facts.plans}
    in_parts = {payment.txid for payment in facts.payments if len(payment.parts) > 1}
    last_close, last_position = -NEVER, None
    for (txid, first), (_, following) in pairwise([*firsts, (None, {})]):
        start, close = first["position"], facts.planned_at[txid]
        age_ms = max(0, facts.log[start].time - facts.time_of(first))
        opened = max(uptime[start] - age_ms, uptime[start - 1])
        due = opened if opened - last_close >= max(QUIET_MS, interval) else opened + interval
        # A request that needs another key's coins, or more room, starts the next batch at once.
        may_be_cut = following.get("position") == close or txid in in_parts
        is_forced = any(volume.base == close for volume in facts.volumes)  # So does a volume's end.
        is_forced = is_forced or cannot_pay(facts, signers[txid], close, uptime)
        may_be_cut = may_be_cut or is_forced
        is_late = close > start and waited(uptime, start, close - 1) >= max(due, last_close + gap_at(close - 1))
        is_late = is_late and len({facts.turns[each] for each in unsigned[close - 1]}) < 2
        # A withdrawal in parts closes the open batch, and takes the turn after it at once.
        earlier = [each for each in unsigned[close] if facts.turns[each] < facts.turns[txid]]
        has_turn = len({facts.turns[each] for each in earlier}) < 2 + (txid in in_parts and last_position == close)
        inputs = sum(len(facts.seen[each].inputs) for each in [*earlier, txid])
        may_queue = txid not in in_parts and len(earlier) < MAX_UNSIGNED_PAYOUTS and inputs <= 2 * MAX_INPUTS
        yield "turns", has_turn or (may_queue and following.get("position") == close) or is_forced, (txid, earlier)
        yield "batched", (waited(uptime, start, close) >= due or may_be_cut) and not is_late, (txid, start, close)
        last_close, last_position = uptime[close], close
