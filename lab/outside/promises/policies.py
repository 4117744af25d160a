"""An account with a policy: what a thief can get, that each order is paid once, and that each credit is proven.

It goes by what clients sent and got back, and by the ledger. `robbed.py` makes the record.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import bulletin
import proof
from bitcoin import tagged, transaction
from terms import leb128

CLAUSES = {
    "final": "every request has one final answer, at every gateway",
    "limit": "a stolen spender's payments cost no more than the daily limit, and what has flowed in since",
    "quorum": "keys below the quorum get no approved payment, change no policy, and close no order",
    "frozen": "no payment is accepted between the freeze and the change",
    "delay": "the change is accepted only after the delay",
    "replaced": "after the change, the old keys count for nothing, and the new spender pays",
    "once": "each order is accepted once, and every other request for it is told which that was",
    "paid": "the ledger has each accepted withdrawal once, with its price taken out if so signed, and no other",
    "balance": "the balance is what the deposits and the accepted requests leave",
    "credit": "each deposit has a proof of its account and amount",
    "logged": "the certified log has each accepted request at its position, signed by all its signers, and a member's vote",
}
DAY_MS = 86_400_000


def cost(row: Any) -> int:
    return int(row["body"]["amount"] + (0 if row["body"]["terms"].get("includes_fee") else row["answers"][0]["fee"]))


def check(rows: dict[str, list[Any]]) -> Iterator[tuple[str, bool, object]]:
    (setup,), (end,), requests = rows["setup"], rows["end"], rows["asked"]
    for row in requests:
        gists = {(it["status"], it.get("code"), it.get("sequence"), it.get("fee")) for it in row["answers"]}
        # A 400 decides nothing, and a change of keys may come between two gateways' answers.
        yield "final", len(gists - {(400, "unknown_key", None, None)}) <= 1, row
    accepted = [row for row in requests if row["answers"][0]["status"] == "accepted"]
    at = {row["body"]["id"]: row["answers"][0]["position"] for row in accepted}
    first, freeze, change = (next(row for row in requests if row["role"] == role) for role in ("policy", "freeze", "change"))
    frozen_at, changed_at = at[freeze["body"]["id"]], at[change["body"]["id"]]

    taken = sum(cost(row) for row in accepted if row["body"]["terms"]["signers"] == [setup["stolen"]])
    yield "limit", 0 < taken <= setup["limit"] * (1 + (change["received"] - first["sent"]) / DAY_MS), taken
    yield "delay", change["received"] >= change["sent"] + 1_000 * setup["delay_s"], change
    for row in requests:
        terms, position = row["body"]["terms"], at.get(row["body"]["id"])
        if row["role"] == "thief" and (terms.get("approved") or "control" in terms):
            yield "quorum", position is None, row
        elif "control" not in terms and row["received"] > freeze["sent"]:
            yield "frozen", position is None or not frozen_at < position < changed_at, row
        if row["sent"] > change["received"]:
            is_paid = position is not None or row["answers"][0].get("code") == "order_used"
            yield "replaced", is_paid == (row["role"] != "thief"), row

    orders = defaultdict(list)
    for row in requests:
        orders[row["body"]["terms"].get("order")].append(row)
    for rivals in (rivals for order, rivals in orders.items() if order is not None):
        winners = [row["body"]["id"] for row in rivals if row["body"]["id"] in at]
        named = {it.get("first") for row in rivals for it in row["answers"] if it.get("code") == "order_used"}
        yield "once", len(winners) == 1 and named <= set(winners), rivals

    outputs = defaultdict(list)
    for text in {row["txid"]: row["hex"] for row in rows["submission"] if row["accepted"]}.values():
        for amount, script in transaction(text).outputs:
            outputs[script.hex()].append(amount)
    for row in (row for row in requests if row["path"] == "withdrawals"):
        due = [cost(row) - row["answers"][0]["fee"]] if row["body"]["id"] in at else []
        yield "paid", outputs[row["script"]] == due, row

    replicas = tuple(bytes.fromhex(it["key"]) for it in setup["replicas"])
    _, log = bulletin.read_export(rows["log"][0]["hex"], bytes.fromhex(setup["federation"]), replicas)
    entries = [entry for block in log.values() for entry in block.entries]
    yield "logged", all(block.sound for block in log.values()) and all(it.kind != "forged" for it in entries), "the log"
    votes = [(it.accounts, it.pause) for it in entries if it.kind == "pause_accounts"]
    yield "logged", ([setup["account"]], True) in votes, votes
    for row in accepted:
        yield "logged", any(getattr(it, "message", None) == row["message"] for it in log[at[row["body"]["id"]]].entries), row

    deposited = sum(row["amount"] for row in rows["credit"])
    yield "balance", end["balance"] == setup["balance"] + deposited - sum(map(cost, accepted)) - setup["fee"], end
    for row in rows["credit"]:
        checked = proof.verify(row["proof"], bytes.fromhex(setup["federation"]), setup["founders"])
        deposit = b"\x20" + bytes.fromhex(row["txid"])[::-1] + b"\0"
        credit = deposit + bytes.fromhex(setup["account"]) + b"\0" + leb128(row["amount"]) + leb128(row["position"])
        page = checked[1] if checked else None
        is_its_own = page is not None and page.hash in [digest for _, digest in page.outline]
        lines = page.decided if page and is_its_own else {}
        message, _ = lines.get(bytes(6) + tagged("custody/deposit/v1", deposit)[:16], (None, None))
        yield "credit", message == tagged("custody/credit/v1", credit), row["txid"]
