"""Dust and seasoning: what strangers send costs the federation no more than it can spare."""

from facts import NEVER

CLAUSES = {
    "seasoned": "an outsider's coin was spent only once `seasoning_blocks` more blocks had settled",
    "solvent": "the reserve that was read was never below zero",
    "liquid": "no request was refused for lack of coins or of reserve",
}


def check(facts):
    for txid, (transaction, _) in facts.taken.items():
        for source in {coin[0] for coin in transaction.inputs} - facts.taken.keys():
            ripe = facts.mined_at[source] + facts.params.seasoning_blocks
            settled = (event["position"] for event in facts.happened("block_settled") if event["height"] == ripe)
            yield "seasoned", min(settled, default=NEVER) <= facts.planned_at.get(txid, NEVER), (txid, source)
    for row in facts.reads("/v1/reserves"):
        yield "solvent", row["body"]["reserve"] >= 0, row["body"]
    for answers in filter(None, facts.decisions):
        yield "liquid", answers[0]["body"].get("code") not in ("insufficient_liquidity", "reserve_low"), answers[0]
