"""Falsifies a good record at least once for each clause, and expects that very clause to notice."""

from dataclasses import replace
from functools import partial

from coincurve import PrivateKey

import bitcoin
import bulletin
import numbered
from facts import Facts
from promises import BY_PROFILE, clauses, parts, prices, sponsors, withdrawals
from record import count_failures
from terms import priority_fee

SECRET = PrivateKey(b"\x07" * 32)


def payout(facts):
    return next(row for row, each in facts.submitted if each.txid == facts.payments[0].txid)


def resubmit(facts, change):
    """Adds a rejected, changed copy of the first payout."""
    row = payout(facts)
    facts.submitted.append(({**row, "accepted": False}, change(bitcoin.transaction(row["hex"]))))


def rival(transaction):
    return replace(transaction, txid="ee" * 32)


def other_signature(transaction):
    return replace(transaction, witnesses=[[witness[0][:32] + bytes(32)] for witness in transaction.witnesses])


def flip_a_certificate(facts):
    row = facts.rows["log"][0]
    row["hex"] = row["hex"][:-80] + f"{int(row['hex'][-80], 16) ^ 1:x}" + row["hex"][-79:]


def drop(kind):
    return lambda facts: facts.entries[kind].clear()


def shown(facts, test):
    """The first listed deposit that passes the test."""
    return next(item for row in facts.reads("/v1/deposits") for item in row["body"]["items"] if test(item))


def misjudge_the_edge(facts):
    ends = [(epoch["epoch"], epoch["last_grace_height"]) for epoch in facts.epochs[:-1]]
    item = shown(facts, lambda item: {(item["epoch"], item["height"] - step) for step in (0, 1)} & set(ends))
    item["status"] = "held" if item["status"] == "credited" else "credited"


def list_a_deposit_twice(facts):
    items = facts.reads("/v1/deposits")[0]["body"]["items"]
    items.append(items[-1])


def bump(row, field, by=1):
    row[field] += by


def answers(facts, test):
    return [row for row in facts.rows["answer"] if row["status"] and test(row, facts.requests[row["request"]])]


def accept(test):
    def tamper(facts):
        for row in answers(facts, test):
            row.update(status=200, body={"sequence": 10**6, "fee": 0, "position": 1})

    return tamper


def renumber(change):
    def tamper(facts):
        for row in answers(facts, lambda row, _: row["status"] == 200):
            row["body"]["sequence"] = change(row["body"]["sequence"])

    return tamper


def swap_two_payouts(facts):
    first = facts.payments[0].txid
    del facts.payments
    facts.taken[first] = facts.taken.pop(first)


def unmine_a_payout(facts):
    txid = facts.payments[0].txid
    facts.mined = [(height, each) for height, each in facts.mined if each.txid != txid]


def leak(kind, **contents):
    def tamper(facts):
        facts.ceremonies[0]["verification_shares"].append(SECRET.public_key.format().hex())
        facts.rows[kind] = [{**facts.rows[kind][0], **contents}]

    return tamper


def settle_too_soon(facts):
    row = next(row for row in facts.reads("/v1/withdrawals/") if row["body"]["status"] in ("accepted", "broadcast"))
    row["body"]["status"] = "settled"


def rewrite(change):
    """Changes the first payout as the ledger took it."""

    def tamper(facts):
        transaction, time = facts.taken[facts.payments[0].txid]
        facts.taken[transaction.txid] = replace(transaction, **change(facts, transaction)), time

    return tamper


def change_to_a_later_key(facts, payout):
    *payments, (amount, _), hook = payout.outputs
    return {"outputs": [*payments, (amount, bitcoin.taproot_script(bytes.fromhex(facts.epochs[-1]["group_key"]))), hook]}


def keep_the_fee(facts, payout):
    *payments, (amount, script), hook = payout.outputs
    return {"outputs": [*payments, (amount + facts.fee(payout), script), hook]}


def forge_a_child(change):
    """Adds a changed copy of a sponsor's first child."""

    def tamper(facts):
        row, child = next(each for each in facts.submitted if each[1] == next(iter(facts.children.values()))[0][0])
        facts.submitted.append(({**row, "user": "p1"}, replace(child, **change(facts, child))))

    return tamper


def overpay(_, child):
    ((amount, script),) = child.outputs
    return {"outputs": [(amount - 1_000_000, script)]}


def overpay_just_after_a_block(facts):
    """The ledger's market is huge, and the log's is not. The child comes just before the first report of a block."""
    row, child = next(each for each in facts.submitted if each[1] == next(iter(facts.children.values()))[0][0])
    facts.rows["market"].insert(0, {"sent": 0, "rate": 10**6})
    moments, highest = [], 0
    for block in facts.log.values():
        tip = max((entry.tip for entry in block.entries if entry.kind == "report"), default=0)
        if tip > highest and block.time > row["unix_us"] / 1000 and facts.highest_tip(block.time - 1) == tip:
            moments.append(block.time - 1)
        highest = max(highest, tip)
    # Some of them fall into a real lag.
    sent = next((moment for moment in moments if not sponsors.bid_in_a_lag(facts, moment)), moments[0])
    bid = max(bid for at, bid in prices.rates(facts)[0].items() if facts.log[at].time <= sent + sponsors.MOMENT_MS)
    excess = prices.fee_at(bid, facts.parent_of(child).vbytes + sponsors.EXTRA_VBYTES) + 1 - facts.fee(child)
    ((amount, script),) = child.outputs
    forged = replace(rival(child), outputs=[(amount - excess, script)])
    facts.submitted.append(({**row, "user": "p1", "unix_us": sent * 1000}, forged))


def in_parts(facts):
    return next(payment for payment in facts.payments if len(payment.parts) > 1)


def drop_a_part(facts):
    txid = in_parts(facts).parts[0].txid
    del facts.payments, facts.taken[txid]


def let_a_payout_overtake_a_part(facts):
    txid = in_parts(facts).parts[0].txid
    del facts.payments
    facts.taken[txid] = facts.taken.pop(txid)


def evict_at_once(facts):
    txid = facts.rows["pin"][0]["txid"]
    child, _ = next(filter(None, facts.children.values()))[0]
    facts.children[txid].append((replace(child, **overpay(facts, child)), facts.log[facts.planned_at[txid]].time))


def plan_before_settlement(facts):
    payout, _ = facts.taken[facts.payments[0].txid]
    facts.planned_at[payout.txid] = facts.settlement_of(payout.inputs[0][0]) - 1


def close_batches_late(facts):
    for txid in {payment.txid for payment in facts.payments}:
        facts.planned_at[txid] += 1


def replay_a_head(facts):
    first, *_, last = (row for row in facts.rows["head"] if row["key"] == facts.rows["head"][0]["key"])
    last["hex"] = first["hex"]


def misname_a_snapshot(facts):
    position = facts.happened("checkpoint_signed")[0]["checkpoint"]["position"]
    names = (entry.checkpoint for entry in facts.entries["checkpoint"])
    bump(next(name for name in names if name["position"] == position), "bytes")


def unsettle(facts):
    row = next(row for row in facts.reads("/v1/withdrawals/") if row["body"]["status"] == "settled")
    later = {**row["body"], "status": "broadcast", "position": row["body"]["position"] + 1}
    facts.rows["read"].append({**row, "body": later})


def delay_payouts(facts):
    """Everything is mined five blocks later."""
    facts.mined_at = {txid: height + 5 for txid, height in facts.mined_at.items()}


def overload_the_handover(facts):
    start = facts.span("handover")["start"]
    answers(facts, lambda row, _: row["sent"] > start)[0].update(status=503, body={"code": "overloaded"})


def resend_payouts(facts):
    facts.rows["submission"] += [row for row in facts.rows["submission"] if row["accepted"]] * 8


def hide_evictions(facts):
    for row in facts.reads("/v1/withdrawals/"):
        row["body"]["evicted"] = False


def probed(facts, when):
    return next(row for row in facts.rows["probe"] if row["when"] == when)


def spend_a_young_coin(facts):
    spends = ((txid, coin[0]) for txid, (transaction, _) in facts.taken.items() for coin in transaction.inputs)
    txid, source = next(spend for spend in spends if spend[1] not in facts.taken)
    # Several blocks can settle at one position, so only the one before the coin was ripe is sure to be too early.
    ripe = facts.mined_at[source] + facts.params.seasoning_blocks
    facts.planned_at[txid] = min(it["position"] for it in facts.happened("block_settled") if it["height"] == ripe) - 1


def accept_after(kind):
    return lambda facts: facts.accepted[-1].update(position=facts.happened(kind)[0]["position"] + 1)


def last_accepted(facts, with_priority):
    return [each for each in facts.accepted if bool(priority_fee(each)) == with_priority][-1]


def charge_priority(facts, times):
    request = last_accepted(facts, with_priority=True)
    bump(request, "fee", (times - 1) * priority_fee(request))


def overstate_a_price(facts):
    rows = answers(facts, lambda row, request: "price" in row["body"] and not facts.payee_of(request))
    bump(rows[0]["body"], "price")


def last_command(facts, name):
    return [row for row in facts.rows["command"] if row["words"][0] == name][-1]


def hurry_the_whale(facts):
    """Every withdrawal was accepted in the block of the first."""
    for request in facts.accepted:
        request["position"] = facts.accepted[0]["position"]


def accept_while_paused(facts):
    start, end = (facts.happened(kind)[-1]["position"] for kind in ("paused", "unpaused"))
    facts.transfers[0].update(position=(start + end) // 2)


def swap_two_transfers(facts):
    first, second, *_ = facts.transfers
    first["sequence"], second["sequence"] = second["sequence"], first["sequence"]


def spoil_a_proof(facts):
    """Changes the last link of the newest header, which no member has then named."""
    body = next(row["body"] for row in facts.rows["proof"] if row["status"] == 200 and row["request"] is None)
    body["proof"] = body["proof"][:-6] + f"{int(body['proof'][-6], 16) ^ 1:x}" + body["proof"][-5:]


def recall_as_expired(facts):
    accepted = {request["number"] for request in facts.accepted}
    row = next(row for row in facts.rows["recalled"] if row["status"] == 503 and row["request"] in accepted)
    row.update(status=422, body={**row["body"], "code": "expired"})


def cut_the_archive(facts):
    row = facts.rows["archived"][0]
    (part,) = bulletin.parts(bytes.fromhex(row["hex"]))
    row["hex"] = row["hex"][: -2 * sum(5 + len(record) for record in part.records[part.last - 1 :])]


def last_items(facts, kind):
    return next(page["items"] for row in reversed(facts.rows[kind]) for page in row["pages"] if page["items"])


def mirror_an_address(facts):
    item = last_items(facts, "addresses")[0]
    item["address"] = bitcoin.segwit_address(1, numbered.script_at(facts.epochs[-1]["group_key"], -item["number"])[2:])


def leave_out_numbered_coins(facts):
    row = facts.rows["descriptors"][0]
    row["items"] = [each for each in row["items"] if not each.startswith("rawtr")]


TAMPERINGS = {
    "opened": [lambda facts: bump(facts.openings[0], "fee"), lambda facts: bump(facts.openings[-1], "sequence")],
    "addresses": [mirror_an_address, lambda facts: last_items(facts, "addresses").pop()],
    "owned": lambda facts: [each.update(script="6a234c4c02" + "07" * 32) for each in facts.openings],
    "plain": lambda facts: shown(facts, lambda it: it["number"] and not it["reason"] and not it["released"]).update(account=None),
    "statement": [lambda facts: last_items(facts, "statement").pop(), lambda facts: bump(last_items(facts, "statement")[0], "balance")],
    "alike": lambda facts: last_items(facts, "statement")[0].update(reference="another"),
    "covered": leave_out_numbered_coins,
    "once": lambda facts: resubmit(facts, rival),
    "signed": lambda facts: resubmit(facts, other_signature),
    "planned": lambda facts: resubmit(facts, rival),
    "certified": flip_a_certificate,
    "approved": drop("approve"),
    "dealers": lambda facts: facts.ceremony_of(0)["counted"].pop(),
    "served": drop("verdict"),
    "derived": lambda facts: facts.epochs[1].update(group_key=facts.epochs[0]["group_key"]),
    "proven": lambda facts: bump(facts.epochs[1], "activated_at", -1),
    "audited": lambda facts: last_command(facts, "audit")["out"]["epochs"].pop(),
    "address": lambda facts: facts.reads("/v1/status")[0]["body"].update(deposit_address=facts.epochs[-1]["address"]),
    "listed": list_a_deposit_twice,
    "edge": misjudge_the_edge,
    "balance": lambda facts: bump(facts.last("/v1/accounts/"), "balance"),
    "deep": lambda facts: bump(facts.last("/v1/status"), "settled_height"),
    "agreed": lambda facts: bump(facts.happened("block_settled")[-1], "position", -1000),
    "grace": lambda facts: bump(facts.epochs[0], "last_grace_height"),
    "final": lambda facts: bump(answers(facts, lambda row, _: row["status"] == 200)[-1]["body"], "sequence"),
    "fitting": accept(lambda _, request: request["intent"] in ("forged", "altered", "stranger")),
    "one_id": accept(lambda row, _: row["status"] == 409),
    "numbered": renumber(lambda sequence: sequence + (sequence > 5)),
    "real_time": renumber(lambda sequence: sequence or 10**6),
    "logged": lambda facts: bump(facts.accepted[0], "position", -1),
    "funded": lambda facts: facts.opening.clear(),
    "paid": swap_two_payouts,
    "mined": unmine_a_payout,
    "prompt": lambda facts: bump(vars(facts.payments[0]), "time", 120_000),
    "threshold": lambda facts: bump(facts.epochs[1], "threshold", -1),
    "nonces": lambda facts: resubmit(facts, other_signature),
    "disks": leak("file", hex="abcdef" + SECRET.to_hex() + "00"),
    "logs": leak("printed", words=[SECRET.to_hex()]),
    "form": [
        rewrite(change_to_a_later_key),
        rewrite(lambda _, payout: {"outputs": payout.outputs[:-1]}),
        rewrite(lambda _, payout: {"outputs": [*payout.outputs[:-1], (241, payout.outputs[-1][1])]}),
        rewrite(lambda _, payout: {"outputs": [payout.outputs[0], payout.outputs[-1]]}),
        rewrite(lambda *_: {"version": bytes([2, 0, 0, 0])}),
    ],
    "fee": [rewrite(keep_the_fee), rewrite(lambda _, payout: {"inputs": payout.inputs * 166})],
    "turns": drop("signed"),
    "wallet": [
        forge_a_child(lambda facts, child: {"inputs": [*child.inputs, min(facts.coins)]}),
        forge_a_child(lambda _, child: {"outputs": child.outputs * 2}),
    ],
    "cap": [forge_a_child(overpay), overpay_just_after_a_block],
    "parts": lambda facts: bump(facts.planned_at, in_parts(facts).txid),
    "ripe": plan_before_settlement,
    "apart": rewrite(lambda facts, payout: {"inputs": [*payout.inputs, min(facts.held)]}),
    "landed": unmine_a_payout,
    "batched": close_batches_late,
    "heads": replay_a_head,
    "clock": lambda facts: [bump(row, "received", -2_000) for row in facts.rows["head"]],
    "snapshots": misname_a_snapshot,
    "checkpoint": lambda facts: bump(facts.happened("checkpoint_signed")[0], "position", -1),
    "shape": lambda facts: answers(facts, lambda row, _: row["status"] == 422)[0].update(type="text/plain"),
    "progress": settle_too_soon,
    "onward": unsettle,
    "pages": lambda facts: facts.reads("/v1/withdrawals?")[0]["body"]["items"].pop(),
    "events": lambda facts: facts.rows["events"][-1]["items"].pop(5),
    "books": lambda facts: bump(facts.last("/v1/reserves"), "balances"),
    "reserve": lambda facts: bump(facts.last("/v1/reserves"), "reserve"),
    "backed": lambda facts: bump(facts.last("/v1/reserves"), "assets"),
    "retired": lambda facts: facts.happened("retired")[0].update(position=facts.epochs[1]["activated_at"]),
    "leave": lambda facts: facts.reads("/v1/members")[0]["body"]["items"][0].update(switch_off="for_good"),
    "alive": lambda facts: facts.rows["life"][0].update(alive=False),
    "healed": lambda facts: facts.rows["ending"][0].update(failure="a payout is stuck"),
    "version": lambda facts: bump(vars(facts.entries["report"][-1]), "rules"),
    "based": lambda facts: vars(facts.entries["report"][-1]).update(basis=bytes(16)),
    "bound": lambda facts: [vars(verdict).update(basis=bytes(32)) for verdict in facts.entries["verdict"]],
    "attested": lambda facts: facts.events.remove(facts.happened("refused")[0]),
    **dict.fromkeys(("risen", "dropped", "pinned", "others"), delay_payouts),
    "handover": lambda facts: facts.happened("retired")[0].update(time=facts.span("handover")["end"] + 1),
    "open": overload_the_handover,
    "resent": resend_payouts,
    "evicted": hide_evictions,
    "absent": lambda facts: facts.ceremony_of(1)["ready"].remove(facts.span("absent")["nodes"][0]),
    "seasoned": spend_a_young_coin,
    "solvent": lambda facts: facts.last("/v1/reserves").update(reserve=-1),
    "liquid": lambda facts: facts.decisions[0][0]["body"].update(code="insufficient_liquidity"),
    "stuck": lambda facts: probed(facts, "ignored")["alarms"]["items"].clear(),
    "stalled": lambda facts: probed(facts, "stalled")["status"].update(log_stalled_ms=None),
    "quiet": lambda facts: probed(facts, "calm")["alarms"]["items"].append({"code": "transaction_stuck"}),
    "filters": lambda facts: facts.rows["list"][-1]["items"].pop(),
    "halted": accept_after("halted"),
    "short": accept_after("resumed"),
    "missing": lambda facts: bump(facts.last("/v1/reserves"), "missing"),
    "capped": lambda facts: facts.accepted[-1].update(max_fee=facts.accepted[-1]["fee"] - 1),
    "price": lambda facts: bump(last_accepted(facts, with_priority=False), "fee"),
    "priority": [partial(charge_priority, times=0), partial(charge_priority, times=2)],
    "too_low": overstate_a_price,
    "quoted": lambda facts: bump(facts.rows["quote"][-1]["body"], "max_fee"),
    "deposit_fee": lambda facts: bump(facts.deposits[-1], "fee"),
    "available": lambda facts: bump(facts.last("/v1/accounts/"), "available", -1),
    "patience": lambda facts: facts.mined_at.pop(facts.rows["pin"][0]["txid"]),
    "thrift": evict_at_once,
    "budget": lambda facts: bump(vars(facts.entries["report"][-1]), "size", 1_000_000),
    "doubtful": lambda facts: [bump(vars(entry), "size", 1_000) for entry in facts.entries["request"]],
    "blame": lambda facts: facts.happened("ceremony_aborted")[0]["failed"].append(facts.ceremonies[1]["members"][0]),
    "moved": lambda facts: facts.events.append(facts.happened("held_moved")[0]),
    "rejoined": lambda facts: facts.last("/v1/replicas")["items"][0].update(voting=False),
    "through": lambda facts: facts.rows["wallet"][0].update(request=None),
    "decided": lambda facts: bump(facts.decisions[facts.transfers[0]["number"]][0]["body"], "fee"),
    "counted": swap_two_transfers,
    "shown": lambda facts: bump(facts.reads("/v1/transfers?")[0]["body"]["items"][0], "amount"),
    "rate": hurry_the_whale,
    "room": hurry_the_whale,
    "limited": lambda facts: [bump(each["request"], "amount", -(10**9)) for each in facts.happened("deferred")],
    "gauges": lambda facts: bump(facts.last("/v1/status"), "outflow_left"),
    "votes": lambda facts: facts.last("/v1/status")["pause"]["votes"].append("s1"),
    "stopped": accept_while_paused,
    "outlasted": lambda facts: facts.happened("unpaused")[-1].update(position=facts.epochs[-1]["activated_at"]),
    "carried": drop("approve"),
    "amended": lambda facts: bump(facts.last("/v1/status")["params"], "withdrawal_fee"),
    "released": lambda facts: facts.events.append(facts.happened("deposit_released")[0]),
    "vouched": spoil_a_proof,
    "sheets": lambda facts: facts.epochs[-1].update(group_key=facts.epochs[0]["group_key"]),
    "fates": renumber(lambda sequence: sequence + 1),
    "provable": lambda facts: facts.rows["proof"][-1].update(status=404),
    "reserves": lambda facts: bump(facts.rows["audit"][-1]["out"]["reserves"]["unspent"], "amount"),
    "whole": cut_the_archive,
    "pruned": lambda facts: facts.rows["pruning"][0].update(pruned=[0]),
    "recalled": recall_as_expired,
    "found": lambda facts: [bump(row, "request") for row in facts.rows["found"]],
}


def tamperings(clause):
    return TAMPERINGS[clause] if isinstance(TAMPERINGS[clause], list) else [TAMPERINGS[clause]]


def try_to_deceive(promise, clause, tamper, rows):
    facts = Facts(rows)
    tamper(facts)
    if not any(name == clause and not holds for name, holds, _ in promise.check(facts)):
        raise SystemExit(f"a falsified record passed: {promise.CLAUSES[clause]}")


def report(rows):
    facts = Facts(rows)
    judged = [(each, clause) for each in BY_PROFILE[facts.profile].values() for clause in clauses(each, facts)]
    cases = [(each, clause, tamper, rows) for each, clause in judged for tamper in tamperings(clause)]
    if parts in BY_PROFILE[facts.profile].values():
        cases += [(withdrawals, "paid", tamper, rows) for tamper in (drop_a_part, let_a_payout_overtake_a_part)]
    missed = count_failures(try_to_deceive, cases)
    print(f"tampering: {len(cases) - missed} passed, {missed} failed")
    return not missed
