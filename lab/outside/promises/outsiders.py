"""What docs/runbook.md and docs/testing.md promise while the ledger is hostile and the nodes are healthy."""

from collections import Counter, defaultdict

from facts import NEVER

CLAUSES = {
    "risen": "a payout that fees outran was mined within three blocks of the last rise",
    "dropped": "so was a payout that the ledger dropped",
    "pinned": "so was a payout that a recipient had pinned",
    "others": "so was every other payout: none waits for those, for dust, or for a split between the committees",
    "handover": "the old epoch retired while fees were up and the committees apart",
    "open": "no request was turned away as `overloaded` meanwhile",
    "resent": "a payout that was never dropped, refused or given a child was submitted once by each member, and at most 7 times more",
    "evicted": "a broadcast payout was shown as `evicted` once the ledger had lacked it for 5 s, and never untruly",
    "absent": "a member that missed its whole ceremony was served by escrows, and proved its share afterwards",
}

BLOCKS, UNCOUNTED_MS, MAX_SUBMISSIONS, EVICTION_SHOWN_MS = 3, 1_500, 8, 5_000


def check(facts):
    healthy, handover = facts.span("healthy"), facts.span("handover")
    payouts = {plan["txid"]: facts.log[facts.planned_at[plan["txid"]]].time for plan in facts.plans if plan["payments"]}
    drops = defaultdict(list)
    for upset in facts.rows["upset"]:
        for txid in upset["dropped"]:
            drops[txid].append(upset["sent"])
    bumped = {txid for txid, children in facts.children.items() if children}
    pinned = {row["txid"] for row in facts.rows["pin"]}
    submissions = defaultdict(Counter)
    for row in facts.rows["submission"]:
        submissions[row["txid"]][row["user"]] += 1
    refused = {row["txid"] for row in facts.rows["submission"] if not row["accepted"] and "already" not in row["reason"]}
    for txid, time in payouts.items():
        if time > healthy["end"]:
            break
        clause = "pinned" if txid in pinned else "dropped" if txid in drops else "risen" if txid in bumped else "others"
        yield clause, blocks_missed(facts, txid, time, healthy["end"]) < BLOCKS, (txid, facts.mined_at.get(txid))
        if clause == "others" and txid not in refused and facts.time_mined(txid) <= healthy["end"]:
            yield "resent", sum(submissions[txid].values()) - len(submissions[txid]) < MAX_SUBMISSIONS, (txid, submissions[txid])
    yield "handover", facts.happened("retired")[0]["time"] <= handover["end"], handover
    for row in facts.rows["answer"]:
        if row["status"] and handover["start"] <= row["sent"] <= handover["end"]:
            yield "open", row["body"].get("code") != "overloaded", row
    yield from check_evictions(facts, drops, healthy["end"])

    ceremony, activated_at = facts.ceremony_of(1), facts.epochs[1]["activated_at"]
    cards = {card["name"]: card["identity"] for card in facts.committee(ceremony)["members"]}
    for name in facts.span("absent")["nodes"]:
        said = (entry for kind in ("verdict", "share_proof") for entry in facts.entries[kind])
        own = (each for each in said if (each.author, each.ceremony) == (cards[name], ceremony["ceremony"]))
        yield "absent", min((each.position for each in own), default=0) > activated_at and name in ceremony["ready"], name


def blocks_missed(facts, txid, planned, end):
    """The most blocks in a row that left it out with no upset between them."""
    height, since, missed, most = facts.mined_at.get(txid, NEVER), planned, 0, 0
    rows = sorted(facts.rows["mined"] + facts.rows["upset"], key=lambda row: row["sent"])
    for row in (row for row in rows if planned < row["sent"] <= end):
        if row["kind"] == "upset":
            missed = 0
        elif row["height"] >= height:
            break
        elif row["sent"] > since + UNCOUNTED_MS:
            missed += 1
        since, most = row["sent"], max(most, missed)
    return most


def check_evictions(facts, drops, end):
    takings = defaultdict(list)
    for row in facts.rows["submission"]:
        takings[row["txid"]] += [row["unix_us"] / 1000] * row["accepted"]
    for row in facts.reads("/v1/withdrawals/"):
        read = row["body"]
        if row["received"] <= end and read["status"] == "broadcast":
            times = [time for time in drops.get(read["txid"], []) if time < row["received"]]
            is_back = not times or any(times[-1] < time < row["received"] for time in takings[read["txid"]])
            if read["evicted"]:
                yield "evicted", times, row
            elif not is_back and row["sent"] > times[-1] + EVICTION_SHOWN_MS:
                yield "evicted", False, row
