"""When batches close, by the planner's rules in docs/protocol.md."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import groupby, pairwise
from types import SimpleNamespace
from typing import Any

from bitcoin import verifies
from facts import NEVER, Facts

CLAUSES = {
    "batched": "a batch stays open for `batch_interval_ms`, unless that is waived, and no longer than it must",
    "turns": "behind two unsigned turns a batch closed only in a moving line or for a request, and left at most 12 payouts and 330 inputs unsigned",
}

MAX_INPUTS, QUIET_MS, LONGEST_GAP_MS, MAX_UNSIGNED_PAYOUTS, MIN_PIECE = 165, 1_000, 30_000, 12, 100_000


def first_signatures(facts: Facts) -> Iterator[tuple[str, SimpleNamespace | None]]:
    """Each payout, and the first entry with its valid signatures."""
    offers = defaultdict(list)
    for entry in facts.entries["signed"]:
        offers[entry.number].append(entry)
    for plan in (plan for plan in facts.plans if plan["payments"] and plan["txid"] in facts.seen):
        txid = plan["txid"]
        spent = [facts.outputs[coin] for coin in facts.seen[txid].inputs]
        messages, keys = list(facts.seen[txid].sighashes(spent)), [script[2:] for _, script in spent]
        whole = (entry for entry in offers[plan["number"]] if len(entry.signatures) == len(messages))
        yield txid, next((entry for entry in whole if all(map(verifies, keys, messages, entry.signatures))), None)


def unsigned_turns(facts: Facts) -> defaultdict[int, set[str]]:
    """By position, the payouts that were in flight at its end, and for which the log had no valid signatures."""
    unsigned = defaultdict(set)
    for txid, entry in first_signatures(facts):
        end = min(facts.settlement_of(txid), entry.position if entry else len(facts.log) + 1)
        for position in range(facts.planned_at[txid], end):
            unsigned[position].add(txid)
    return unsigned


def pacing(facts: Facts, in_parts: set[str], trip: int) -> Callable[[int, Iterable[str]], tuple[bool, int]]:
    """Whether the line moves at a position with these payouts unsigned, and when a turn is near if lists have this trip."""
    uptime, order = facts.uptime, {id(entry): place for place, entry in enumerate(facts.entries["signed"])}
    firsts = ((txid, entry) for txid, entry in first_signatures(facts) if entry and txid not in in_parts)
    measures, queued, usual_age = {0: (0, 0, 0, 0)}, 0, 0
    for txid, entry in sorted(firsts, key=lambda pair: order[id(pair[1])]):
        if entry.position <= facts.settlement_of(txid):
            planned = uptime[facts.planned_at[txid]]
            age, (total, turn, verdict) = uptime[entry.position] - planned, (min(ms, 5_000) for ms in entry.timing)
            queued = max((3 * queued + turn + 3) // 4, turn // 2) if turn else min(queued * 15 // 16, total + verdict)
            usual_age = (3 * usual_age + min(age, 5_000)) // 4
            measures[entry.position] = planned + max(0, min(age, total) - trip), max(queued, verdict), usual_age, total
    positions = list(measures)

    def at(position: int, unsigned: Iterable[str]) -> tuple[bool, int]:
        last, turn, usual_age, total = measures[positions[bisect_right(positions, position) - 1]]
        planned = sorted(uptime[facts.planned_at[txid]] for txid in unsigned)
        if not planned or total >= 1_000:
            return not planned, 0
        for before, time in pairwise([0, *planned]):
            last = max(last + min(max(time - before, turn // 2), turn), time)
        return len(planned) < 6 and uptime[position] - planned[0] < usual_age * 3 // 2, last + turn

    return at


def usual_times(facts: Facts, uptime: list[int]) -> dict[int, int]:
    """The positions at which a block settled, and the usual time to settle from each on."""
    newest: defaultdict[int | None, int] = defaultdict(int)
    first = facts.params
    for txid in facts.turns:
        newest[facts.mined_at.get(txid)] = max(newest[facts.mined_at.get(txid)], facts.planned_at[txid])
    usual = {0: (usual_ms := (first.confirmation_depth + 2) * first.block_interval_ms)}
    for height, position in sorted(facts.settled_at.items()):
        if height in newest and position < len(uptime):
            usual_ms = (7 * usual_ms + uptime[position] - uptime[newest[height]]) // 8
        usual[position] = usual_ms
    return usual


def lives(facts: Facts) -> Iterator[tuple[int, int, int, int, int]]:
    """Each coin's key and amount, and from when it may be of the vault, from when it is surely free, and when it went."""
    plans = {plan["txid"]: plan for plan in facts.plans}
    gone = {coin: facts.planned_at.get(txid, 0) for txid, (each, _) in facts.taken.items() for coin in each.inputs}
    left = {event["coin"]["outpoint"]: event["position"] for event in facts.happened("coin_left")}
    for coin, (amount, script) in facts.coins.items():
        plan, settled = plans.get(coin[0]), facts.settlement_of(coin[0])
        is_change = plan and "move" not in plan["purpose"] and settled <= facts.retired_at.get(plan["signer"], NEVER)
        mature = facts.settled_at.get(facts.mined_at.get(coin[0], NEVER) + facts.params.seasoning_blocks, NEVER)
        since, free = facts.planned_at.get(coin[0], settled), settled if is_change else mature
        if coin in facts.held:
            since, free = facts.releases.get(coin, [NEVER])[0], NEVER
        end = min(gone.get(coin, NEVER), left.get("{}:{}".format(*coin), NEVER))
        yield facts.epoch_of[script]["epoch"], amount, since, free, end


def longest_gap(facts: Facts, uptime: list[int]) -> Callable[[int, int, SimpleNamespace], int]:
    """The gap S ÷ F of docs/protocol.md. Where the record leaves a choice, we take the longer gap."""
    usual, coins = usual_times(facts, uptime), sorted(lives(facts), key=lambda coin: -coin[1])
    reviews = sorted(usual)
    flights = [(facts.planned_at[txid], facts.settlement_of(txid)) for txid in facts.turns]

    def worked_out_at(position: int, batch: SimpleNamespace) -> int:
        params, review = facts.params_at(position + 1), reviews[bisect_right(reviews, position) - 1]
        ages = (uptime[position] - uptime[planned] for planned, settled in flights if planned <= position < settled)
        settle_ms = max([usual[review] + uptime[position] - uptime[review], *ages])
        vault = sum(amount for _, amount, since, _, end in coins if since <= position and review <= end)
        unit = max(max(vault // params.pool_coins, MIN_PIECE) // 8, 2 * params.min_deposit)
        plenty, count = settle_ms // max(params.batch_interval_ms, 25) + 1, 0
        for epoch in (each["epoch"] for each in facts.epochs if each["activated_at"] <= position):
            if position < facts.retired_at.get(epoch, NEVER) and not cannot_pay(facts, epoch, position, uptime):
                pool = [amount for key, amount, _, free, end in coins if key == epoch and free <= position < end]
                # An open batch can give coins back, so it may have held the largest.
                pool = pool[batch.inputs if epoch == batch.signer and position >= batch.start else 0 :]
                whole = sum(amount >= unit for amount in pool[:plenty])
                count += whole + sum(pool[whole:]) // unit
        return min(LONGEST_GAP_MS, settle_ms // max(1, count))

    def at(position: int, last_payout: int, batch: SimpleNamespace) -> int:
        """For the close of this block, which comes before its review. Not every review shows in the record."""
        known = max(last_payout, reviews[bisect_right(reviews, position - 1) - 1])
        return max(worked_out_at(each, batch) for each in range(known, max(known + 1, position)))

    return at


def waited(uptime: list[int], start: int, position: int) -> int:
    """The time at `position`, for a batch open since `start`: a block that does not move the clock counts as 25 ms."""
    return uptime[position] + 25 * sum(uptime[at] == uptime[at - 1] for at in range(start, position + 1))


def cannot_pay(facts: Facts, epoch: int, position: int, uptime: list[int]) -> bool:
    """Whether this is an old key, and fewer than t of its proven members have reported lately."""
    if facts.epoch_at(position)["epoch"] == epoch:
        return False
    committee = facts.committee(ceremony := facts.ceremony_of(epoch))
    proofs = (each for each in facts.happened("member_ready") if each["position"] <= position)
    proven = {each["member"] for each in proofs if each["ceremony"] == ceremony["ceremony"]}
    reports = (each for each in facts.entries["report"] if each.position <= position)
    present = {each.author for each in reports if uptime[position] - uptime[each.position] <= facts.params.presence_ms}
    able = (card["name"] in proven and card["identity"] in present for card in committee["members"])
    return sum(able) < committee["threshold"]


def check(facts: Facts) -> Iterator[tuple[str, object, object]]:
    uptime, interval = facts.uptime, facts.params.batch_interval_ms
    gap_at, unsigned = longest_gap(facts, uptime), unsigned_turns(facts)
    batches = groupby(zip(facts.payments, facts.accepted), lambda pair: pair[0].txid)
    firsts = [(txid, next(pairs)[1]) for txid, pairs in batches if txid in facts.planned_at]
    signers = {plan["txid"]: plan["signer"] for plan in facts.plans}
    in_parts = {plan["txid"] for plan in facts.plans if plan["part"]}
    # The record does not say which list a payout had.
    trips = [each["trip_ms"] for ceremony in facts.ceremonies for each in ceremony["early"]]
    soonest, latest = pacing(facts, in_parts, max(trips)), pacing(facts, in_parts, min(trips))
    last_close, last_position = -NEVER, None
    ended: list[tuple[str, dict[str, Any]]] = [*firsts, ("", {})]
    for (txid, first), (_, following) in pairwise(ended):
        start, close = first["position"], facts.planned_at[txid]
        age_ms = max(0, facts.log[start].time - facts.time_of(first))
        opened = max(uptime[start] - age_ms, uptime[start - 1])
        due = opened if opened - last_close >= max(QUIET_MS, interval) else opened + interval
        # A request that needs another key's coins, or more room, starts the next batch at once.
        may_be_cut = following.get("position") == close or txid in in_parts
        is_forced = any(volume.base == close for volume in facts.volumes)  # So does a volume's end.
        is_forced = is_forced or cannot_pay(facts, signers[txid], close, uptime)
        may_be_cut = may_be_cut or is_forced
        is_late = close > start and (before := waited(uptime, start, close - 1)) >= due
        inputs_before = sum(len(facts.seen[each].inputs) for each in [*unsigned[close - 1], txid])
        was_moving, turn_near = latest(close - 1, unsigned[close - 1])
        had_turn = len({facts.turns[each] for each in unsigned[close - 1]}) < 2
        is_late = is_late and (had_turn or (was_moving and inputs_before <= 2 * MAX_INPUTS)) and before >= turn_near
        if is_late and last_position:
            batch = SimpleNamespace(start=start, signer=signers[txid], inputs=len(facts.seen[txid].inputs))
            is_late = before >= last_close + gap_at(close - 1, last_position, batch)
        # A withdrawal in parts closes the open batch, and takes the turn after it at once.
        earlier = [each for each in unsigned[close] if facts.turns[each] < facts.turns[txid]]
        has_turn = len({facts.turns[each] for each in earlier}) < 2 + (txid in in_parts and last_position == close)
        inputs = sum(len(facts.seen[each].inputs) for each in [*earlier, txid])
        may_queue = txid not in in_parts and len(earlier) < MAX_UNSIGNED_PAYOUTS and inputs <= 2 * MAX_INPUTS
        is_moving, turn_near = soonest(close, earlier)
        is_queued = may_queue and (is_moving or following.get("position") == close)
        yield "turns", has_turn or is_queued or is_forced, (txid, earlier)
        due = max(due, turn_near)
        yield "batched", (waited(uptime, start, close) >= due or may_be_cut) and not is_late, (txid, start, close)
        last_close, last_position = uptime[close], close
