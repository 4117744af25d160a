"""What docs/api.md and docs/runbook.md promise an operator or a wallet: alarms that are true, and lists that filter."""

from bitcoin import bech32

CLAUSES = {
    "stuck": "`transaction_stuck` and `retirement_stalled` were raised once miners had ignored us for ten blocks",
    "stalled": "a log that stood still was shown so in `status` and `alarms`, with the replicas that were not voting",
    "quiet": "no alarm blamed an honest member or the books, and none said 'stuck' once all had settled",
    "filters": "a filtered list has exactly the items that match, over all its pages, and an unknown filter is a 400",
}

NEVER_RAISED = {"halted", "books_unbalanced", "state_differs", "dealer_cheated", "false_complaint", "liquidity_short"}
PASSING = {"transaction_stuck", "retirement_stalled", "log_stalled", "payouts_behind"}


def check(facts):
    for probe in facts.rows["probe"]:
        codes = {alarm["code"] for alarm in probe["alarms"]["items"]}
        yield "quiet", codes.isdisjoint(NEVER_RAISED | (PASSING if probe["when"] == "calm" else set())), probe["alarms"]
        if probe["when"] == "ignored":
            yield "stuck", {"transaction_stuck", "retirement_stalled"} <= codes, probe["alarms"]
        if probe["when"] == "stalled":
            idle = {replica["name"] for replica in probe["replicas"]["items"] if not replica["voting"]}
            is_shown = "log_stalled" in codes and probe["status"]["log_stalled_ms"] and not probe["status"]["caught_up"]
            holds = is_shown and idle >= set(facts.span("stalled")["nodes"]) and probe["replicas"]["margin"] < 0
            yield "stalled", holds, probe
    for row in facts.rows["list"]:
        yield "filters", is_filtered(facts, row), (row["path"], row["query"], row["status"], len(row["items"]))


def is_filtered(facts, row):
    query = {name: value for name, value in row["query"].items() if name != "limit"}
    if "acount" in query:
        return row["status"] == 400
    if row["path"] == "deposits":

        def matches(deposit):
            names = {"account": deposit["account"] and bech32("ll", [], bytes.fromhex(deposit["account"]))}
            return all(value in (deposit[name], names.get(name)) for name, value in query.items())

        # A released deposit joins the end of a list that did not have it while it was held.
        def place(event):
            return event["position"], event["index"]

        held = {event["deposit"]["outpoint"]: event["deposit"] for event in facts.happened("deposit_held")}
        first = facts.happened("deposit_credited") + facts.happened("deposit_held")
        places = {event["deposit"]["outpoint"]: place(event) for event in first}
        for event in facts.happened("deposit_released"):
            coin = event["deposit"]["outpoint"]
            if not matches({"txid": coin[:64], "account": held[coin]["account"], "status": "held"}):
                places[coin] = place(event)
        due = sorted(filter(matches, facts.deposits), key=lambda each: places["{txid}:{vout}".format(**each)])
        fields = "txid", "vout"
    elif "account" in query:
        logged = [event["request"] for event in facts.events if event["type"] in ("accepted", "refused")]
        due = [each for each in logged if each["account"] == query["account"]]
        fields = "id", "amount"
    else:
        due, fields = reversed(facts.accepted), ("id", "sequence")
    listed, due = ([[item[field] for field in fields] for item in items] for items in (row["items"], due))
    return row["status"] == 200 and listed == due
