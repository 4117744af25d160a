"""Numbered addresses, statements and descriptors. `deposits.listed` judges the payments to those addresses."""

import re
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import proof
from bitcoin import segwit_address, tagged, taproot_script
from coincurve import PublicKey
from numbered import script_at

from .prices import price, rates

CLAUSES = {
    "opened": "an opening got the documented price and the next number, for good, and the same at every gateway",
    "addresses": "an account's listed addresses are those opened for it, each at the active key plus its number times G",
    "owned": "a proof shows an address's number and owner, with the genesis file alone",
    "plain": "a payment to a numbered address is listed once, for its owner, whatever memo is beside it",
    "statement": "a statement has each change of our own books once, and leads from the opening balance to the last",
    "alike": "a statement is the same whichever gateway gives which page, a wiped one too",
    "covered": "the descriptors cover every unspent coin of the federation on the ledger",
}

Evidence = Iterator[tuple[str, object, object]]


def check(facts: Any) -> Evidence:
    yield from check_openings(facts)
    yield from check_addresses(facts)
    yield from check_statements(facts)
    for row in facts.rows["descriptors"]:
        watched = set(map(script_of, row["items"]))
        for coin, (_, script) in facts.settled_coins.items():
            if facts.spent_at.get(coin) not in facts.settled_at:
                yield "covered", script in watched, coin


def items(row: dict) -> list[dict]:
    return [item for page in row["pages"] for item in page["items"]]


def check_openings(facts: Any) -> Evidence:
    told, (_, price_rate) = defaultdict(set), rates(facts)
    for row in facts.rows["opened"]:
        told[row["id"]].add(tuple(map(row["body"].get, ("code", "sequence", "fee"))))
    for request in facts.rows["opening"]:
        codes = [code for code, *_ in told[request["id"]]]
        yield "opened", codes in ([None], ["expired"], ["fee_too_low"], ["insufficient_balance"]), (request, codes)
    before = (0, 0)
    for number, opening in enumerate(facts.openings, 1):
        position = opening["position"]
        place = facts.place(opening, position) or (0, 0)
        fee = price(facts.params_at(position), price_rate[position - 1], opening["script"], False, 0)
        yield "opened", (opening["sequence"], opening["fee"]) == (number, fee) and before < place, opening
        before = place


def check_addresses(facts: Any) -> Evidence:
    key = facts.epochs[-1]["group_key"]
    for row in facts.rows["addresses"]:
        numbers = [each["sequence"] for each in facts.openings if each["address"] == row["account"]]
        due = [(number, segwit_address(1, script_at(key, number)[2:])) for number in numbers]
        yield "addresses", [(item["number"], item["address"]) for item in items(row)] == due, (row, due)
    for row in facts.rows["opening_proof"]:
        opening = next(each for each in facts.openings if each["id"] == row["id"])
        proven = proof.verify(row["proof"], facts.federation, facts.genesis["committee"])
        fate = proven and proof.fate_of(opening, facts.federation, proven[1])
        yield "owned", fate == {field: opening[field] for field in ("sequence", "fee")}, (opening, fate)
    listed = defaultdict(list)
    for row in facts.reads("/v1/deposits"):
        for item in row["body"]["items"]:
            listed[item["txid"], item["vout"]].append((item["number"], item["account"], item["reason"]))
    for each in facts.deposits:
        if each["number"] and (coin := (each["txid"], each["vout"])) not in facts.releases:
            fate = each["number"], each["account"], each["reason"]
            yield "plain", listed[coin] == [fate] * len(facts.rows["events"]), (each, listed[coin])


def check_statements(facts: Any) -> Evidence:
    first: dict[str, list[dict]] = {}
    for row in facts.rows["statement"]:
        account, lines = row["account"], items(row)
        yield "alike", lines == first.setdefault(account, lines), account
        due = sorted((position, change) for (position, _), change in facts.movements[account] if position)
        changes = [(line["position"], line["amount"] - line["fee"]) for line in lines]
        places = [(line["position"], line["index"]) for line in lines]
        yield "statement", sorted(changes) == due and places == sorted(set(places)), (account, changes, due)
        balance = facts.opening.get(account, 0)
        for page in row["pages"]:
            yield "statement", page["opening_balance"] == balance, page
            for line in page["items"]:
                balance += line["amount"] - line["fee"]
                yield "statement", (line["balance"], line["time"]) == (balance, facts.log[line["position"]].time), line
            yield "statement", page["closing_balance"] == balance, page


def script_of(descriptor: str) -> bytes | None:
    if not (parts := re.fullmatch(r"(raw)?tr\(([0-9a-f]{64})\)#[a-z0-9]{8}", descriptor)):
        return None
    key = bytes.fromhex(parts[2])
    return taproot_script(key if parts[1] else PublicKey(b"\x02" + key).add(tagged("TapTweak", key)).format()[1:])
