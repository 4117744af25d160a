"""P3. A deposit inside the grace window is credited exactly once, after the depth; a later one is held."""

from collections import defaultdict
from itertools import takewhile, zip_longest

CLAUSES = {
    "listed": "a gateway lists a deposit once, in order, with the fate that its height and memo give it",
    "edge": "that includes deposits at a last grace height, and at the height above",
    "balance": "a balance that was read is the opening one, plus credits, less withdrawals, at that position",
    "deep": "a height was shown as settled only after it had its confirmations",
    "agreed": "a settled block is on the final chain, and a threshold of the active committee had reported it",
    "grace": "a last grace height is `grace_blocks` above a tip of the activation's time, the same for all, and never falls",
}


def check(facts):
    yield from check_lists(facts)
    for read in (row["body"] for row in facts.reads("/v1/accounts/")):
        expected = facts.balance_after(read["account"], read["position"])
        yield "balance", read["balance"] == expected, (read, expected)
    yield from check_settling(facts)
    for old, new in zip(facts.epochs, facts.epochs[1:]):
        yield from check_grace(facts, old, new)


def check_grace(facts, old, new):
    """The activation announces a height. Only the members' first tips after it, and blocks that are stamped before t
    of those, raise that, before it has been passed."""
    ceremony, start, blocks = facts.ceremony_of(new["epoch"]), new["activated_at"], facts.params.grace_blocks
    steps = [event for event in facts.happened("activated") if event["epoch"] == new["epoch"]]
    steps += [event for event in facts.happened("grace_extended") if event["epoch"] == old["epoch"]]
    heights = [step["last_grace_height"] for step in steps]
    lowest = min(proof.tip for proof in facts.entries["share_proof"] if proof.ceremony == ceremony["ceremony"])
    yield "grace", lowest <= heights[0] - blocks <= facts.highest_tip(facts.log[start + 1].time), old
    yield "grace", heights == sorted(set(heights)) and heights[-1] == old["last_grace_height"], (old, heights)
    first_tips, attested = {}, {}
    for report in facts.entries["report"]:
        # The log skips a report whose position is not above that of its author's last.
        if report.attests <= attested.get(report.author, -1):
            continue
        attested[report.author] = report.attests
        if report.epochs > new["epoch"]:
            # Of two reports in one block, the later replaces the earlier before any tip is taken.
            first = first_tips.setdefault((report.author, report.epochs), report)
            if report.position == first.position and report.attests > first.attests:
                first_tips[report.author, report.epochs] = report
    yield "grace", min(report.tip for report in first_tips.values()) + blocks <= heights[-1], old
    early = early_blocks(facts, start, reported_at(facts, first_tips.values()))
    for height, position in early:
        due = [step["last_grace_height"] for step in steps if step["position"] <= position][-1]
        yield "grace", height + blocks <= due, (old, height)
    for before, step in zip(heights, steps[1:]):
        active = facts.epoch_at(step["position"])
        committee = facts.committee(facts.ceremony_of(active["epoch"]))
        given = (first_tips.get((card["identity"], active["epoch"] + 1)) for card in committee["members"])
        tips = sorted(report.tip for report in given if report and report.position <= step["position"])
        # The highest that more than n - t members have reached.
        backed = tips[: max(0, len(tips) - len(committee["members"]) + committee["threshold"])][-1:]
        settled = [event["height"] for event in facts.happened("block_settled") if event["position"] < step["position"]]
        tip = step["last_grace_height"] - blocks
        yield "grace", ([tip] == backed or (tip, step["position"]) in early) and max(settled, default=0) <= before, step
    reads = [row["body"] for row in facts.reads("/v1/epochs") if row["body"]["position"] >= start]
    yield "grace", bool(reads), ("no gateway has shown this window", old)
    for read in reads:
        due = [step["last_grace_height"] for step in steps if step["position"] <= read["position"]][-1]
        yield "grace", read["items"][old["epoch"]]["last_grace_height"] == due, read


def reported_at(facts, first_reports):
    """The first position by which t members of the active committee have given their tips."""
    heard = defaultdict(set)
    for report in sorted(first_reports, key=lambda report: report.position):
        active = facts.epoch_at(report.position)
        committee = facts.committee(facts.ceremony_of(active["epoch"]))
        if report.epochs == active["epoch"] + 1 and any(card["identity"] == report.author for card in committee["members"]):
            heard[report.epochs].add(report.author)
            if len(heard[report.epochs]) >= committee["threshold"]:
                return report.position
    raise AssertionError("no threshold has reported the activation")


def early_blocks(facts, start, reported):
    """The height and position of each block that settled from `start` on, up to the first that is as late as `reported`."""
    stamps = {block: time for report in facts.entries["report"] for block, time in report.stamps.items()}
    for height, (block, _) in enumerate(facts.chain):
        stamps[height, block] = facts.stamp_at(height)
    settled = (event for event in facts.happened("block_settled") if event["position"] >= start)
    later = facts.log[reported].time // 1000
    early = takewhile(lambda event: event["position"] < reported or stamps[event["height"], event["hash"]] < later, settled)
    return [(event["height"], event["position"]) for event in early]


def check_lists(facts):
    lists, edges = defaultdict(list), {(each["epoch"], each["last_grace_height"]) for each in facts.epochs}
    for row in facts.reads("/v1/deposits"):
        lists[row["gateway"]] += row["body"]["items"]
    for gateway, items in lists.items():
        for due, shown in zip_longest(facts.deposits, items):
            if due and (coin := (due["txid"], due["vout"])) in facts.releases:
                credit = {"account": facts.releases[coin][1], "fee": due["fee"] + facts.release_fees[coin]}
                due = due | credit | {"status": "credited", "reason": None, "released": True}
            holds = due and shown and due.items() <= shown.items()
            yield "listed", holds, (gateway, due, shown)
            if due and edges & {(due["epoch"], due["height"]), (due["epoch"], due["height"] - 1)}:
                yield "edge", holds, (gateway, due, shown)


def check_settling(facts):
    for row in facts.reads("/v1/status"):
        confirmations = facts.highest_tip(row["received"]) - row["body"]["settled_height"] + 1
        yield "deep", confirmations >= facts.params.confirmation_depth, row
    votes = defaultdict(list)
    for report in facts.entries["report"]:
        for block in report.blocks:
            votes[block].append(report)
    committees = [facts.committee(facts.ceremony_of(epoch["epoch"])) for epoch in facts.epochs]
    starts = [epoch["activated_at"] for epoch in facts.epochs]

    def carried(block, position):
        """By a committee while it was active. A block may be agreed before an activation, and settled after it."""
        for committee, start, end in zip(committees, starts, starts[1:] + [position]):
            voters = {report.author for report in votes[block] if report.position <= min(end, position)}
            count = sum(member["identity"] in voters for member in committee["members"])
            if start <= position and count >= committee["threshold"]:
                return True
        return False

    for height, event in enumerate(facts.happened("block_settled"), 1):
        block = height, facts.chain[height][0]
        yield "agreed", (event["height"], event["hash"]) == block and carried(block, event["position"]), event
