"""The outflow limit and the pause, replayed from the 200s and from the members' votes on the log."""

from collections import Counter, defaultdict
from types import SimpleNamespace

CLAUSES = {
    "rate": "in any time T by the log's clock, withdrawals took at most `outflow_limit` × (1 + T ÷ `outflow_window_s`)",
    "room": "an accepted withdrawal was at most a quarter of the limit, and left as much as its account had taken",
    "limited": "a withdrawal was deferred as `limited`, or refused as `over_limit`, only if it broke that rule",
    "gauges": "`outflow_left` and `outflow_room` were as that rule gives them",
    "votes": "`status` showed the votes to pause that are on the log, and a pause while more than n − t stood",
    "stopped": "nothing was accepted or refused during a pause, and nothing was deferred as `paused` outside one",
    "outlasted": "a key that was activated during a pause did not end it",
}


def check(facts):
    yield from check_rate(facts)
    yield from check_room(facts)
    yield from check_pause(facts)


def check_rate(facts):
    excess, before = 0, 0
    for request in facts.accepted:
        params, time = facts.params_at(request["position"]), facts.log[request["position"]].time
        refilled = params.outflow_limit * (time - before) / (1000 * params.outflow_window_s)
        excess, before = max(0, excess - refilled) + request["amount"], time
        yield "rate", excess <= params.outflow_limit, (request, excess)


class Bucket:
    def __init__(self):
        self.drawn = self.drawn_at = self.window_start = 0
        self.windows = Counter(), Counter()

    def advance(self, params, uptime):
        self.params, self.uptime = params, uptime
        if uptime - self.window_start >= 1000 * params.outflow_window_s:
            self.window_start, self.windows = uptime, (self.windows[1], Counter())

    def drawn_now(self):
        refilled = self.params.outflow_limit * (self.uptime - self.drawn_at) // (1000 * self.params.outflow_window_s)
        return max(0, self.drawn - refilled)

    def left(self):
        return max(0, self.params.outflow_limit - self.drawn_now())

    def room(self, account):
        taken = sum(window[account] for window in self.windows)
        return min(self.params.outflow_limit // 4, max(0, self.left() - taken) // 2)

    def amend(self, params):
        self.drawn, self.drawn_at, self.params = min(self.drawn_now(), params.outflow_limit), self.uptime, params

    def draw(self, account, amount):
        self.drawn, self.drawn_at = self.drawn_now() + amount, self.uptime
        self.windows[1][account] += amount


def by_position(things):
    grouped = defaultdict(list)
    for thing in things:
        grouped[thing["position"]].append(thing)
    return grouped


def check_room(facts):
    bucket, uptime, accepted = Bucket(), facts.uptime, by_position(facts.accepted)
    limited = by_position(event for event in facts.happened("deferred") if event["reason"] == "limited")
    reads = by_position(row["body"] for row in facts.reads("/v1/status") + facts.reads("/v1/accounts/"))
    for position in facts.log:
        bucket.advance(facts.params_at(position), uptime[position])
        for request in accepted[position]:
            yield "room", request["amount"] <= bucket.room(request["account"]), request
            bucket.draw(request["account"], request["amount"])
        # Room only shrinks within a block, so what did not fit during it does not fit at its end.
        for request in (event["request"] for event in limited[position]):
            yield "limited", bucket.room(request["account"]) < request["amount"], (position, request)
        if facts.volume_at(position + 1) != facts.volume_at(position):
            bucket.amend(facts.params_at(position + 1))
        for read in reads[position]:
            due = {"outflow_room": bucket.room(read["account"])} if "account" in read else {"outflow_left": bucket.left()}
            yield "gauges", due.items() <= read.items(), (due, read)
    for request, answers in zip(facts.requests, facts.decisions):
        for body in (answer["body"] for answer in answers if answer["body"].get("code") == "over_limit"):
            yield "limited", request["amount"] > facts.params_at(body["position"]).outflow_limit // 4, request


def replay_votes(facts):
    """By position: the `names` with a vote after that block, whether it ended `paused`, and what it `was` meanwhile."""
    activations = {epoch["activated_at"]: epoch["epoch"] for epoch in facts.epochs}
    states, names, tolerated, votes, taken_at = {}, {}, 0, set(), {}
    for position, block in facts.log.items():
        was = {len(votes) > tolerated}
        for vote in (entry for entry in block.entries if entry.kind == "pause" and entry.author in names):
            if vote.seen >= taken_at.get(vote.author, 0) and vote.basis == facts.log[vote.seen].hash[:16]:
                votes = votes | {vote.author} if vote.pause else votes - {vote.author}
                taken_at[vote.author] = position
                was.add(len(votes) > tolerated)
        if position in activations:
            committee, margin = facts.committee(facts.ceremony_of(activations[position])), len(votes) - tolerated
            voters = {names[each] for each in votes}
            names = {card["identity"]: card["name"] for card in committee["members"]}
            tolerated, votes = len(names) - committee["threshold"], {each for each in names if each in votes or names[each] in voters}
            if margin > 0 and len(votes) - tolerated < margin:
                votes = set(names)
        states[position] = SimpleNamespace(names={names[each] for each in votes}, paused=len(votes) > tolerated, was=was)
    return states


def check_pause(facts):
    states = replay_votes(facts)
    for status in (row["body"] for row in facts.reads("/v1/status")):
        due, shown = states[status["position"]], status["pause"]
        yield "votes", (sorted(shown["votes"]), shown["paused"]) == (sorted(due.names), due.paused), (shown, due)
    for decision in facts.accepted + facts.transfers + facts.happened("refused"):
        yield "stopped", False in states[decision["position"]].was, decision
    for event in (event for event in facts.happened("deferred") if event["reason"] == "paused"):
        yield "stopped", True in states[event["position"]].was, event
    ends = {event["position"] for event in facts.happened("unpaused")}
    for position in (epoch["activated_at"] for epoch in facts.epochs):
        if states[position].was == {True}:
            yield "outlasted", position not in ends, position
