"""When a storm's requests may be deferred for lack of turns, by the planner's rules in docs/protocol.md."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from storm.facts import NEVER, Facts

Brief = Callable[[dict[str, Any]], dict[str, Any]]
Evidence = Iterator[tuple[bool, object]]


def have_the_planners_causes(f: Facts, brief: Brief) -> Evidence:
    yield from overloads(f, brief)
    yield from full_queues(f, brief)


def positions_with_two_unsigned_turns(f: Facts) -> dict[int, bool]:
    """A turn is unsigned from the block that plans it to the one in which the last of its payouts is signed or settled.
    Each position comes with whether 11 payouts or more than five full ones are unsigned there,
    or a batch of 165 inputs could be too much for the queue."""
    ends = [(entry.position, entry.number) for entry in f.entries["signed"]]
    ends += [(event["position"], event["transaction"]["number"]) for event in f.happened["settled"]]
    end, turns = {number: position for position, number in sorted(ends, reverse=True)}, defaultdict(set)
    inputs, vbytes = defaultdict(list), Counter[int]()
    for event in (event for event in f.happened["planned"] if event["transaction"]["purpose"] == "payout"):
        number, part = event["transaction"]["number"], event["transaction"]["part"] or {"index": 0}
        for position in range(event["position"], end.get(number, len(f.uptime)) + 1):
            vbytes[position] += event["transaction"]["vbytes"]
            turns[position].add(number - part["index"])
            inputs[position].append(len(tx.inputs) if (tx := f.ours.get(event["transaction"]["txid"])) else 165)
    crowded = (at for at, unsigned in turns.items() if len(unsigned) >= 2)
    free = 5 * min(10_000, f.params["block_vbytes"] // 2)
    return {at: len(inputs[at]) >= 11 or vbytes[at] > free or sum(inputs[at]) > 165 for at in crowded}


def positions_taken_by_parts(f: Facts) -> set[int]:
    """Those at which a part is unsigned, or was so lately that the rest after it may last."""
    ends = [(entry.position, entry.number) for entry in f.entries["signed"]]
    ends += [(event["position"], event["transaction"]["number"]) for event in f.happened["settled"]]
    end = {number: position for position, number in sorted(ends, reverse=True)}
    found: set[int] = set()
    for event in (event for event in f.happened["planned"] if event["transaction"]["part"]):
        start, last = event["position"], len(f.uptime) - 1
        signed = f.uptime[min(end.get(event["transaction"]["number"], last), last)]
        rested = signed + min(signed - f.uptime[start], 5000)
        found.update(at for at in range(start, last + 1) if f.uptime[at] <= rested)
    return found


def backlogged_positions(f: Facts) -> set[int]:
    """Those at whose end a payout older than `max_backlog_ms` had neither been broadcast nor settled, and none had been
    broadcast for as long. No run comes near the other causes:
    60,000 withdrawals that wait, eight blocks of payouts in flight, or a deep reorganisation."""
    planned: dict[str, list[int]] = {}
    found: set[int] = set()
    for event in f.events:
        if event["type"] == "planned" and event["transaction"]["purpose"] == "payout":
            planned[event["transaction"]["txid"]] = [event["position"], len(f.uptime)]
        elif event["type"] in ("broadcast", "settled") and (span := planned.get(event["transaction"]["txid"])):
            span[1] = min(span[1], event["position"])
    broadcasts = [0, *sorted(event["position"] for event in f.happened["broadcast"])]
    for start, end in planned.values():
        since = ((at, max(start, broadcasts[bisect_right(broadcasts, at) - 1])) for at in range(start, end))
        found.update(at for at, last in since if f.uptime[at] - f.uptime[last] > f.params["max_backlog_ms"])
    return found


def overloads(f: Facts, brief: Brief) -> Evidence:
    """The log defers by the block before. A gateway answers by a block that it has read, at most 5 s late, as in A9."""
    backlogged = backlogged_positions(f)
    for event in (event for event in f.happened["deferred"] if event["reason"] == "overloaded"):
        yield event["position"] - 1 in backlogged, event
    for row in (row for row in f.rows["answer"] if row["status"] == 503 and row["body"]["code"] == "overloaded"):
        yield not backlogged.isdisjoint(range(f.shown.at(row["sent"] - 5000) - 1, row["body"]["position"] + 1)), brief(row)


def full_queues(f: Facts, brief: Brief) -> Evidence:
    deferred = [(event["reason"], event) for event in f.happened["deferred"]]
    deferred += [(row["body"]["code"], brief(row)) for row in f.rows["answer"] if row["status"] == 503]
    crowded, taken = positions_with_two_unsigned_turns(f), positions_taken_by_parts(f)
    in_parts = min((it["request"]["amount"] for it in f.happened["accepted"] if it.get("parts", 1) > 1), default=NEVER)
    for shown in (shown for reason, shown in deferred if reason == "awaiting_signatures"):
        last = shown.get("body", shown)["position"]
        span = range(f.shown.at(shown["sent"] - 5000) if "body" in shown else last, last + 1)
        request = f.requests[shown["request"]] if "body" in shown else shown["request"]
        yield any(crowded.get(at) or (request["amount"] >= in_parts and at in taken) for at in span), shown
