"""Promise F3's one exception: what a sponsor's child may pay beyond its cap."""

from bitcoin import Transaction
from record import Record

CHILD_VBYTES, LEAST_VBYTES = 153, 65


def is_the_price_of_one(record: Record, row: dict, child: Transaction, parent: Transaction, bid_per_vbyte: float) -> bool:
    """Whether this child has one coin, and pays no more than it takes to evict an earlier spend of its parent.

    `row` is its submission. What it has evicted is not mined. If that spend is a stranger's, the pair must also keep to the ceiling.
    """
    sent = {each.txid for _, each in record.submitted}
    earlier = {each.txid: each for _, each in record.mined if each.txid not in sent}
    earlier |= {each.txid: each for its, each in record.submitted if its["accepted"] and its["unix_us"] < row["unix_us"]}
    earlier.pop(child.txid, None)

    def spends(txids: set[str]) -> set[str]:
        return {txid for txid, each in earlier.items() if any(coin[0] in txids for coin in each.inputs)}

    def is_evicted(rival: Transaction) -> bool:
        family, newest = set[str](), {rival.txid}
        while newest:
            family |= newest
            newest = spends(newest) - family
        by_fees = sum(record.fee(earlier[txid]) for txid in family) + child.vbytes
        by_rate = record.fee(rival) * child.vbytes // rival.vbytes + 2
        is_own = any(record.outputs[coin][1] == child.outputs[0][1] for coin in rival.inputs)
        ceiling = (bid_per_vbyte * (parent.vbytes + LEAST_VBYTES) + 1) * CHILD_VBYTES / LEAST_VBYTES
        return fee <= max(by_fees, by_rate) and (is_own or fee + record.fee(parent) <= ceiling)

    fee = record.fee(child)
    rivals = (earlier[txid] for txid in spends({parent.txid}) if not (row["accepted"] and txid in record.mined_at))
    return len(child.inputs) == 2 and any(map(is_evicted, rivals))
