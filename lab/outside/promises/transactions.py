"""What the federation's transactions are made of. P1, P3 and P4 rest on these rules of docs/protocol.md."""

from facts import NEVER
from record import HOOK

CLAUSES = {
    "form": "a transaction has version 3, spends one key's coins, and has its payments, change to the active key and a hook",
    "fee": "it has at most 165 inputs and 10,000 vB, and pays a rate within the genesis bounds",
    "ripe": "its coins had settled when it was planned",
    "apart": "held coins that are kept apart are spent only with each other, and only to the federation",
    "landed": "a planned transaction is in the final chain, and was shown as settled with its block",
}

MAX_VBYTES, MAX_INPUTS = 10_000, 165


def check(facts):
    for txid, (transaction, _) in facts.taken.items():
        if txid in facts.planned_at and all(coin in facts.coins for coin in transaction.inputs):  # Else P1 fails.
            yield from check_transaction(facts, transaction, facts.planned_at[txid])
    shown = {event["transaction"]["txid"]: (event["height"], event["position"]) for event in facts.happened("settled")}
    for txid in facts.planned_at:
        yield "landed", shown.get(txid) == (facts.mined_at.get(txid), facts.settlement_of(txid)), txid


def check_transaction(facts, transaction, position):
    txid, inputs, outputs = transaction.txid, transaction.inputs, transaction.outputs
    owners = [facts.epoch_of.get(script) for _, script in outputs[:-1]]
    payments = owners.count(None)
    # A request can close a batch before an activation in the same block.
    active = [facts.epoch_at(position), facts.epoch_at(position - bool(payments))]

    term = sum(event["position"] <= position for event in facts.happened("cut")).to_bytes(4, "little")
    is_plain = (transaction.version, transaction.lock_time, outputs[-1]) == (bytes([3, 0, 0, 0]), term, HOOK)
    signers = {facts.epoch_of[facts.coins[coin][1]]["epoch"] for coin in inputs}
    is_plain = is_plain and set(transaction.sequences) == {255} and len(signers) == 1
    is_plain = is_plain and not any(facts.number_of.get(script) for _, script in outputs)
    has_change = payments < len(owners) and all(owner in active for owner in owners[payments:])
    yield "form", is_plain and has_change, txid

    early = [coin for coin in inputs if facts.settlement_of(coin[0]) > position]
    yield "ripe", not early, (txid, early)

    # What is too small to be change goes to the miner, so the rate is rounded down.
    rate, params = facts.fee(transaction) // transaction.vbytes, facts.params_at(position)
    is_small = transaction.vbytes <= MAX_VBYTES and len(inputs) <= MAX_INPUTS
    yield "fee", is_small and params.min_fee_rate <= rate <= params.max_fee_rate, (txid, rate, transaction.vbytes)

    apart = [coin in facts.held and position < facts.releases.get(coin, [NEVER])[0] for coin in inputs]
    if any(apart):
        yield "apart", all(apart) and not payments, txid
