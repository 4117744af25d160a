"""When a storm's requests may be deferred for lack of turns, by the planner's rules in docs/protocol.md."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from storm.facts import NEVER, Facts, place

Brief = Callable[[dict[str, Any]], dict[str, Any]]
Evidence = Iterator[tuple[bool, object]]
Place = tuple[int, int]

MAX_UNSIGNED, FREE_PAYOUTS, BUSY_QUEUE_MS, QUEUE_MS, BUSY_FROM, RUN = 12, 5, 500, 2_000, 8, 2_048
# An index after all events of a block.
LAST = 2**32


def have_the_planners_causes(f: Facts, brief: Brief) -> Evidence:
    yield from overloads(f, brief)
    yield from full_queues(f, brief)


class Payout(NamedTuple):
    """It is unsigned from its `place` among the events to the block that signs or settles it."""

    place: Place
    end: int
    turn: int
    is_part: bool
    vbytes: int
    inputs: int


class Queue:
    """The unsigned payouts, and what the signers have measured. Events do not say where in its block a `Signed` came, so
    within that block a payout counts as unsigned, and the figures before and after it both count."""

    def __init__(self, f: Facts) -> None:
        self.f, self.max_vbytes = f, min(10_000, f.params["block_vbytes"] // 2)
        signed = {entry.number: entry for entry in reversed(f.entries["signed"])}
        settled = {event["transaction"]["number"]: event["position"] for event in reversed(f.happened["settled"])}
        self.payouts: dict[int, Payout] = {}
        for event in (event for event in f.happened["planned"] if event["transaction"]["purpose"] == "payout"):
            plan, number = event["transaction"], event["transaction"]["number"]
            end = min(signed[number].position if number in signed else len(f.uptime), settled.get(number, len(f.uptime)))
            turn = number - (plan["part"] or {"index": 0})["index"]
            self.payouts[number] = Payout(place(event), end, turn, bool(plan["part"]), plan["vbytes"], plan["inputs"])
        # The position, and then D, T and A. The record does not say which trip a payout had, so D is that of none.
        self.measures, queued, usual_age = [(0, 0, 0, 0)], 0, 0
        for entry in (entry for entry in f.entries["signed"] if entry is signed[entry.number]):
            if (payout := self.payouts.get(entry.number)) and not payout.is_part and payout.end == entry.position:
                planned = f.uptime[payout.place[0]]
                age, (total, turn, verdict) = f.uptime[entry.position] - planned, (min(ms, 5_000) for ms in entry.timing)
                queued = max((3 * queued + turn + 3) // 4, turn // 2) if turn else min(queued * 15 // 16, total + verdict)
                usual_age = (3 * usual_age + min(age, 5_000)) // 4
                self.measures.append((entry.position, planned + min(age, total), max(queued, verdict), usual_age))
        self.accepted = [place(event) for event in f.happened["accepted"]]

    def is_busy(self, account: str, at: Place) -> bool:
        count = bisect_right(self.accepted, at)
        recent = self.f.happened["accepted"][max(0, (count - 1) // RUN - 1) * RUN : count]
        return sum(event["request"]["account"][:24] == account[:24] for event in recent) >= BUSY_FROM

    def defers(self, account: str, at: Place) -> bool:
        planned = [payout for payout in self.payouts.values() if payout.place < at]
        unsigned = [payout for payout in planned if payout.end >= at[0]]
        if not unsigned:
            return False
        is_open = self.accepted[bisect_right(self.accepted, at) - 1][0] >= planned[-1].place[0]
        # An open batch can give coins back, so it may have had as many as any.
        may_queue = len(unsigned) < MAX_UNSIGNED and sum(it.inputs for it in unsigned) <= min(165, (self.max_vbytes - 120) // 58)
        if is_open and not may_queue and len({payout.turn for payout in unsigned}) >= 2:
            return True
        whole, now = [payout for payout in unsigned if not payout.is_part], self.f.uptime[at[0]]
        is_measurable = sum(payout.vbytes for payout in whole) > FREE_PAYOUTS * self.max_vbytes
        if not (is_measurable or len(whole) >= MAX_UNSIGNED - 1):
            return False
        is_busy = self.is_busy(account, at)
        first, last = (bisect_right(self.measures, position, key=lambda it: it[0]) for position in (at[0] - 1, at[0]))
        for _, due, turn, usual_age in self.measures[first - 1 : last]:
            for payout in unsigned:
                due = max(due + turn, self.f.uptime[payout.place[0]])
            beyond = due + turn - now - min(turn, usual_age)
            is_long = is_measurable and (beyond > BUSY_QUEUE_MS if is_busy else is_open and beyond > QUEUE_MS)
            is_recent = now - self.f.uptime[planned[-1].place[0]] < 2 * min(turn, usual_age)
            if is_recent and (is_long or is_busy and len(whole) >= MAX_UNSIGNED - 1):
                return True
        return False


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
    """A gateway passes on the log's deferral, or answers by the end of a block that it has read, at most 5 s late."""
    queue, taken = Queue(f), positions_taken_by_parts(f)
    in_parts = min((it["request"]["amount"] for it in f.happened["accepted"] if it.get("parts", 1) > 1), default=NEVER)

    def may_wait(request: dict[str, Any], at: Place) -> bool:
        return (request["amount"] >= in_parts and at[0] in taken) or queue.defers(request["account"], at)

    deferred = defaultdict(list)
    for event in (event for event in f.happened["deferred"] if event["reason"] == "awaiting_signatures"):
        deferred[event["request"]["id"]].append(event["position"])
        yield may_wait(event["request"], place(event)), event
    for row in (row for row in f.rows["answer"] if row["status"] == 503 and row["body"]["code"] == "awaiting_signatures"):
        request, span = f.requests[row["request"]], range(f.shown.at(row["sent"] - 5000), row["body"]["position"] + 1)
        is_passed_on = any(at in span for at in deferred[request["id"]])
        yield is_passed_on or any(may_wait(request, (at, LAST)) for at in reversed(span)), brief(row)
