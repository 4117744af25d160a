"""What the documents promise besides: true reads, books that match the ledger, and failures that cost only time."""

CLAUSES = {
    "shape": "an answer has a documented status and a position, and an error is problem+json with a code",
    "progress": "a withdrawal that was read is as decided, and no further along than the ledger had it",
    "events": "a gateway's event stream is the same as every other's, a wiped one's too",
    "books": "reserves that were read add up, and owe what our own books owe at that position",
    "backed": "at the end, the reported assets are exactly the federation's unspent coins on the ledger",
    "retired": "an epoch retired only once its window and every spend of its coins had settled",
    "alive": "a node ran until we ended it",
    "healed": "after the faults, all was decided, settled and retired with no operator's help",
}


def check(facts):
    for row in facts.rows["answer"] + facts.rows["read"]:
        if row["status"]:
            yield "shape", is_well_formed(row), row
    yield from check_progress(facts)
    for row in facts.rows["events"]:
        yield "events", row["items"] == facts.events, row["gateway"]
    yield from check_books(facts)
    for row in facts.rows["life"]:
        yield "alive", row["alive"], row
    (ending,) = facts.rows["ending"]
    yield "healed", not ending["failure"] and not facts.last("/v1/status")["halted"], (ending["failure"] or "")[-800:]


def is_well_formed(row):
    allowed = (200, 400, 409, 422, 503) if row["kind"] == "answer" else (200, 404, 503)
    if row["status"] == 200:
        return row["type"] == "application/json" and "position" in row["body"]
    is_problem = row["type"] == "application/problem+json" and row["body"]["status"] == row["status"]
    return row["status"] in allowed and is_problem and row["body"]["code"]


def check_progress(facts):
    def path(request):
        return "/v1/withdrawals/{account}/{id}".format(**request)

    accepted = {path(request): (request, paid) for request, paid in zip(facts.accepted, facts.payments)}
    refused = {
        path(request): answers[0]["body"]["position"]
        for request, answers in zip(facts.requests, facts.decisions)
        if answers and answers[0]["status"] == 422 and answers[0]["body"]["code"] != "expired"
    }
    heights = {transaction.txid: height for height, transaction in facts.mined}
    for row in facts.reads("/v1/withdrawals/", (200, 404)):
        read, (request, paid) = row["body"], accepted.get(row["path"], (None, None))
        if request and request["position"] <= read["position"]:
            is_settled = facts.settled_at.get(heights.get(paid.txid), 2**62) <= read["position"]
            due = ["settled"] if is_settled else ["accepted"] + ["broadcast"] * (paid.time <= row["received"])
            outputs = [(paid.txid, paid.vout)] + [(None, None)] * (read["status"] == "accepted")
            holds = read["status"] in due and read["sequence"] == request["sequence"]
            holds = holds and (read["txid"], read["vout"]) in outputs
        else:
            holds = read["status"] == ("refused" if refused.get(row["path"], 2**62) <= read["position"] else 404)
        yield "progress", holds, (row, request, paid)


def check_books(facts):
    for books in (row["body"] for row in facts.reads("/v1/reserves")):
        position = books["position"]
        balances = sum(facts.balance_after(account, position) for account in list(facts.movements))
        settled = [each for each in facts.deposits if facts.settled_at[each["height"]] <= position]
        held = sum(each["amount"] for each in settled if each["status"] == "held")
        owed = balances + held + books["unsettled"]["amount"]
        holds = (books["balances"], books["held"]["amount"], books["assets"]) == (
            balances,
            held,
            owed + books["reserve"],
        )
        yield "books", holds, (books, balances, held)

    spent_at = {coin: height for height, transaction in facts.mined for coin in transaction.inputs}
    made_at = {transaction.txid: height for height, transaction in facts.mined}
    coins = {coin: output for coin, output in facts.coins.items() if made_at.get(coin[0]) in facts.settled_at}
    unspent = sum(amount for coin, (amount, _) in coins.items() if spent_at.get(coin) not in facts.settled_at)
    yield "backed", facts.last("/v1/reserves")["assets"] == unspent, (facts.last("/v1/reserves"), unspent)

    # Moving a held coin is a best effort.
    held = {(each["txid"], each["vout"]) for each in facts.deposits if each["status"] == "held"}
    for _, transaction in facts.mined:
        if held.issuperset(transaction.inputs):
            held |= {(transaction.txid, vout) for vout in range(len(transaction.outputs))}
    for event in facts.happened("retired"):
        epoch = facts.epochs[event["epoch"]]
        its = [coin for coin, (_, script) in coins.items() if facts.epoch_of[script] is epoch and coin not in held]
        for height in [epoch["last_grace_height"]] + [spent_at.get(coin) for coin in its]:
            yield "retired", facts.settled_at.get(height, 2**62) <= event["position"], (event, height)
