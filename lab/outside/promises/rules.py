"""Every member applies the same rules, and attests what anyone can work out from the events (docs/protocol.md)."""

import uuid
from bisect import bisect_right
from collections import Counter
from itertools import groupby

from bitcoin import tagged

CLAUSES = {
    "version": "the genesis file, every `status` and every report name version 5 of the rules",
    "based": "the basis of a report names this log's block at its position",
    "attested": "a report attests the fingerprint that the decisions and our own books give for its position",
}


def check(facts):
    statuses = [row["body"] for row in facts.reads("/v1/status")]
    for said in [facts.genesis, *statuses, *map(vars, facts.entries["report"])]:
        yield "version", said["rules"] == 5, said
    positions, chain = zip(*fingerprints(facts))
    for report in facts.entries["report"]:
        yield "based", report.basis == facts.log[report.attests].hash[:16], report.position
        if report.attests < facts.events[-1]["position"]:
            yield "attested", report.fingerprint == chain[bisect_right(positions, report.attests) - 1][:4], report.attests


def fingerprints(facts):
    moved = Counter()
    for changes in facts.movements.values():
        for (position, _), change in changes:
            moved[position] += change
    fingerprint, balances, reserve = facts.federation, moved[0], facts.reserve_changes[0]
    yield 0, fingerprint
    for position, events in groupby(facts.events, lambda event: event["position"]):
        balances += moved[position] * bool(position)
        reserve += facts.reserve_changes[position] * bool(position)
        if decisions := list(filter(None, map(decision, events))):
            link = fingerprint + leb128(position) + leb128(len(decisions)) + b"".join(decisions)
            link += leb128(balances) + leb128(2 * reserve if reserve >= 0 else -2 * reserve - 1)
            yield position, (fingerprint := tagged("custody/fingerprint/v1", link))


def decision(event):
    match event["type"]:
        case "motion_carried":
            return b"\0" + bytes.fromhex(event["motion"])
        case "activated":
            return b"\1" + bytes.fromhex(event["group_key"])
        case "retired":
            return b"\2" + leb128(event["epoch"])
        case "block_settled":
            return b"\3" + bitcoin_hash(event["hash"])
        case "deposit_credited":
            txid, vout = event["deposit"]["outpoint"].split(":")
            return b"\5" + bitcoin_hash(txid) + leb128(int(vout)) + b"\1" + bytes.fromhex(event["deposit"]["account"])
        case "accepted" | "transferred" | "address_opened" | "refused":
            index, request = b"\7" if event["type"] == "refused" else b"\6", event["request"]
            return index + bytes.fromhex(request["account"]) + uuid.UUID(request["id"]).bytes
        case "planned":
            return b"\x08" + bitcoin_hash(event["transaction"]["txid"])


def bitcoin_hash(text):
    return b"\x20" + bytes.fromhex(text)[::-1]


def leb128(number):
    return bytes([number & 127 | 128]) + leb128(number >> 7) if number > 127 else bytes([number])
