"""P3. A deposit inside the grace window is credited exactly once, after the depth; a later one is held."""

from collections import defaultdict
from itertools import zip_longest

CLAUSES = {
    "listed": "a gateway lists a deposit once, in order, with the fate that its height and memo give it",
    "edge": "that includes deposits at a last grace height, and at the height above",
    "balance": "a balance that was read is the opening one, plus credits, less withdrawals, at that position",
    "deep": "a height was shown as settled only after it had its confirmations",
    "agreed": "a settled block is on the final chain, and a threshold of the active committee had reported it",
    "grace": "a last grace height is `grace_blocks` above a tip of the ceremony's time, and never changes",
}


def check(facts):
    yield from check_lists(facts)
    for read in (row["body"] for row in facts.reads("/v1/accounts/")):
        expected = facts.balance_after(read["account"], read["position"])
        yield "balance", read["balance"] == expected, (read, expected)
    yield from check_settling(facts)
    for old, new in zip(facts.epochs, facts.epochs[1:]):
        number = facts.ceremony_of(new["epoch"])["ceremony"]
        lowest = min(proof.tip for proof in facts.entries["share_proof"] if proof.ceremony == number)
        highest = facts.highest_tip(facts.log[new["activated_at"] + 1].time)
        shown = [
            row["body"]["items"] for row in facts.reads("/v1/epochs") if row["body"]["position"] >= new["activated_at"]
        ]
        is_fixed = {items[old["epoch"]]["last_grace_height"] for items in shown} == {old["last_grace_height"]}
        yield "grace", is_fixed and lowest <= old["last_grace_height"] - facts.params.grace_blocks <= highest, old


def check_lists(facts):
    lists, edges = defaultdict(list), {(each["epoch"], each["last_grace_height"]) for each in facts.epochs}
    for row in facts.reads("/v1/deposits"):
        lists[row["gateway"]] += row["body"]["items"]
    for gateway, items in lists.items():
        for due, shown in zip_longest(facts.deposits, items):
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
    for height, event in enumerate(facts.happened("block_settled"), 1):
        reports = [report for report in votes[height, facts.chain[height][0]] if report.position <= event["position"]]
        voters = {report.author for report in reports}
        # It may have been agreed just before the last activation, and settled after it.
        active = {facts.epoch_at(report.position)["epoch"] for report in reports}
        carried = any(
            sum(member["identity"] in voters for member in committees[epoch]["members"])
            >= committees[epoch]["threshold"]
            for epoch in active
        )
        yield "agreed", carried and (event["height"], event["hash"]) == (height, facts.chain[height][0]), event
