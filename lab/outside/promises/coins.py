"""P1. A coin is spent by at most one signed transaction, ever."""

from bitcoin import verifies

CLAUSES = {
    "once": "a coin is in one txid only, among all submissions, rejected ones too, and all blocks",
    "signed": "an input that a signer sent is a federation coin, validly signed by that coin's key",
    "planned": "a signed transaction is one that the log planned",
}


def check(facts):
    planned = {event["transaction"]["txid"] for event in facts.happened("planned")}
    for transaction in facts.signed:
        yield "planned", transaction.txid in planned, transaction.txid
        spent = [facts.coins.get(coin) for coin in transaction.inputs]
        if None in spent:
            yield "signed", False, f"{transaction.txid} spends an unknown coin"
            continue
        for (_, script), message, witness in zip(spent, transaction.sighashes(spent), transaction.witnesses):
            is_key_path = [len(item) for item in witness] == [64]
            yield "signed", is_key_path and verifies(script[2:], message, witness[0]), transaction.txid
    for coin, txids in facts.spenders().items():
        yield "once", len(txids) == 1, (coin, txids)
