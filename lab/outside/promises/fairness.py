"""No party gets more than its share of the log, or blame that is not its own, or the power to keep a client out."""

from collections import Counter

CLAUSES = {
    "budget": "in every span of time, the log grew by no more than its budget and what its leaders may save",
    "doubtful": "a flood of overdrafts got only a sixteenth of the budget",
    "blame": "an abort names members who had failed to act, enough to have caused it, and all who slept through it",
    "moved": "a held deposit was moved once at most, and a move spends nothing else",
    "rejoined": "after the faults every replica was voting again, the wiped ones too",
    "through": "`account withdraw` was accepted through one honest gateway, whatever the others said",
}

LEAST_COST, LARGEST_ENTRY, EARNED_MS, DELAYS_MS = 256, 128 * 1024, 400, 250


def check(facts):
    yield from check_budget(facts)
    for abort in facts.happened("ceremony_aborted"):
        yield "blame", is_true(facts, abort), abort
    for deposit, count in Counter(event["deposit"] for event in facts.happened("held_moved")).items():
        yield "moved", count == 1, deposit
    for plan in facts.plans:
        if "move" in plan["purpose"] and plan["txid"] in facts.taken:
            yield "moved", facts.held.issuperset(facts.taken[plan["txid"]][0].inputs), plan
    for replica in facts.last("/v1/replicas")["items"]:
        yield "rejoined", replica["voting"], replica
    for row in facts.rows["wallet"]:
        yield "through", row["code"] == 0 and any(each["number"] == row["request"] for each in facts.accepted), row


def cost(entry):
    return max(LEAST_COST, entry.size + 12)


def check_budget(facts):
    rate = facts.params.log_bytes_per_s / 1000
    burst = len(facts.replicas) * (LARGEST_ENTRY + EARNED_MS * rate) + DELAYS_MS * rate
    excess, before = 0, 0
    for position, block in facts.log.items():
        excess, before = max(0, excess - rate * (block.time - before)) + sum(map(cost, block.entries)), block.time
        yield "budget", excess <= burst, (position, excess)
    sent = {signature for row in facts.rows["flood"] for signature in row["signatures"]}
    if logged := [entry for entry in facts.entries["request"] if entry.entry_signature in sent]:
        share = rate * (facts.log[logged[-1].position].time - facts.log[logged[0].position].time + 1_000) / 16
        # Each leader may have saved up for one entry before the first.
        taken, most = sum(map(cost, logged)), share + LEAST_COST * len(facts.replicas)
        yield "doubtful", taken <= most < LEAST_COST * len(sent), (taken, most, len(sent))


def is_true(facts, abort):
    number, named = abort["ceremony"], set(abort["failed"])
    committee = facts.committee(facts.ceremonies[number])
    cards, size = committee["members"], len(committee["members"])

    def said(kind, card):
        entries = (entry for entry in facts.entries[kind] if entry.position <= abort["position"])
        return [entry for entry in entries if (entry.ceremony, entry.author) == (number, card["identity"])]

    def members(kind):
        return {event["member"] for event in facts.happened(kind) if event["ceremony"] == number}

    def is_lacking(card):
        """It was excluded as a dealer, or has left a dealing unconfirmed, or another's escrow unchecked."""
        verdicts, excluded = said("verdict", card), members("dealer_excluded")
        if all(event["ceremony"] != number for event in facts.happened("verdicts_opened")):
            return card["name"] in excluded
        return card["name"] in excluded or any(
            other["name"] in members(kind) - excluded and not any(getattr(each, bits) >> index & 1 for each in verdicts)
            for kind, bits in (("dealt", "good_shares"), ("escrowed", "checked_escrows"))
            for index, other in enumerate(cards)
            if kind == "dealt" or other is not card
        )

    if number == 1 and not named.issuperset(facts.span("spoilers")["nodes"]):
        return False
    if any(event["ceremony"] == number for event in facts.happened("proving_opened")):
        unproven = {card["name"] for card in cards if not said("share_proof", card)}
        return named == (unproven if size - len(unproven) < committee["min_ready"] else set())
    return len(named) > size - committee["threshold"] and named <= {card["name"] for card in cards if is_lacking(card)}
