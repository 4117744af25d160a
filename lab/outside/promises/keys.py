"""P2. A key activates only if its transcript verifies and a threshold has proven that it can sign."""

import keygen
from bitcoin import segwit_address, tagged

from .rules import leb128

CLAUSES = {
    "certified": "a block of the exported log extends the one before, under a quorum's certificate",
    "approved": "a rotation had the votes of a threshold of the active custodians before it started",
    "dealers": "a counted dealer's first dealing is valid, one that all confirmed is counted, and only a late one is blamed",
    "served": "each member confirmed its share from each counted dealer, or has it in a valid escrow",
    "bound": "the basis of each vote, dealing, escrow, verdict and proof names this log, and what its author checked",
    "derived": "our replay of the dealings gives the published key, address and verification shares",
    "proven": "the key's signature and `min_ready` share proofs were on the log at activation",
    "audited": "the audits of the live log and of the export pass, with the API's epochs",
    "address": "the deposit address handed out is that of the epoch active at that position",
}


def check(facts):
    for position, block in facts.log.items():
        yield "certified", block.sound, position
    for epoch in facts.epochs:
        yield from check_epoch(facts, epoch)
    for audit in (row for row in facts.rows["command"] if row["words"][0] == "audit"):
        yield "audited", audit["code"] == 0 and audit["out"]["ok"] and audit["out"]["epochs"] == facts.epochs, audit
    for status in (row["body"] for row in facts.reads("/v1/status")):
        active = facts.epoch_at(status["position"])
        due = active["address"] if status["caught_up"] else None
        yield "address", (status["epoch"], status["deposit_address"]) == (active["epoch"], due), status


def check_approvals(facts, ceremony):
    parent = facts.committee(facts.ceremony_of(ceremony["epoch"] - 1))
    proposal, votes = facts.proposal(ceremony), facts.entries["rotate"] + facts.entries["approve"]
    voters = {
        vote.author for vote in votes if vote.motion == proposal.motion and vote.position <= ceremony["started_at"]
    }
    custodians = voters & {member["custodian"] for member in parent["members"]}
    is_fresh = proposal.ceremony == ceremony["ceremony"] - 1
    yield "approved", is_fresh and len(custodians) >= parent["threshold"], ceremony["ceremony"]


def check_epoch(facts, epoch):
    ceremony = facts.ceremony_of(epoch["epoch"])
    committee, number = facts.committee(ceremony), ceremony["ceremony"]
    names, threshold = [member["name"] for member in committee["members"]], committee["threshold"]
    index_of = {member["identity"]: index for index, member in enumerate(committee["members"])}
    context = keygen.context(facts.federation, number, committee)
    if epoch["epoch"]:
        yield from check_approvals(facts, ceremony)

    def said(kind, until):
        entries = (entry for entry in facts.entries[kind] if entry.ceremony == number and entry.position <= until)
        return [(index_of[entry.author], entry) for entry in entries if entry.author in index_of]

    closed = next(event["position"] for event in facts.happened("proving_opened") if event["ceremony"] == number)
    # A dealing is too late once its dealer has been given up on, which is never before the dealing phase ends.
    ended = next(event["position"] for event in facts.happened("verdicts_opened") if event["ceremony"] == number)
    exclusions = (event for event in facts.happened("dealer_excluded") if event["ceremony"] == number)
    given_up = {names.index(event["member"]): max(event["position"], ended) for event in exclusions}
    timely = [(index, entry) for index, entry in said("dealing", closed) if entry.position <= given_up.get(index, closed)]
    first = {index: entry.dealing for index, entry in reversed(timely)}
    valid = {index for index in first if keygen.is_valid(first[index], index, context, threshold, len(names))}
    counted = {index for index, name in enumerate(names) if name in ceremony["counted"]}
    blamed = {excluded["member"] for excluded in ceremony["excluded"]}
    # One that has not dealt is blamed only if its time was up when the dealers were fixed. A founding never goes on sooner.
    uptime, patience = facts.uptime, facts.params_at(closed).phase_deadline_ms
    is_overdue = not epoch["epoch"] or uptime[closed] - uptime[ceremony["started_at"]] >= patience
    escrows = {index: entry.escrow for index, entry in reversed(said("escrow", closed))}
    keys = tuple(bytes.fromhex(member["encryption"]) for member in committee["members"])
    for index, name in enumerate(names):
        confirmed = {member for member, verdict in said("verdict", closed) if verdict.good_shares >> index & 1}
        unconfirmed = sum(1 << member for member in range(len(names)) if member not in confirmed)
        # Nobody lies here, so no complaint can be true.
        is_fair = (name in blamed) == (index not in valid if index in first else is_overdue)
        is_right = index in valid if index in counted else unconfirmed != 0
        yield "dealers", is_fair and is_right and len(counted) >= threshold, (number, name)
        if index in counted & valid:
            held = index in escrows and keygen.escrowed(escrows[index], first[index], index, context, threshold, keys)
            yield "served", unconfirmed & ~int(held) == 0, (number, name)

    dealings = tuple((index, first[index]) for index in sorted(counted & valid))
    transcript, _, key, shares = keygen.derive(dealings, context, threshold, len(names))

    def is_bound(entry, *named):
        start = facts.log[max(ceremony["started_at"], 1)].hash[:16]
        return entry.basis == tagged("custody/basis/v1", start + context + leb128(len(named)) + b"".join(named))

    def digests(posted, members):
        return [tagged("custody/posted/v1", posted[index]) for index in sorted(posted) if members >> index & 1]

    votes = [vote for vote in facts.entries["rotate"] if vote.ceremony == number]
    named = [(entry, []) for entry in votes + [entry for _, entry in said("dealing", closed)]]
    named += [(entry, digests(first, 1 << index)) for index, entry in said("escrow", closed)]
    for _, verdict in said("verdict", closed):
        checked = verdict.checked_escrows
        named.append((verdict, digests(first, verdict.good_shares | checked) + digests(escrows, checked)))
    for kind in ("share_proof", "key_proof"):
        named += [(proof, [transcript]) for _, proof in said(kind, epoch["activated_at"])]
    for entry, things in named:
        yield "bound", is_bound(entry, *things), (number, entry.kind, entry.position)

    ours = key.hex(), segwit_address(1, key), names, threshold, [share.format().hex() for share in shares]
    theirs = (
        *(epoch[field] for field in ("group_key", "address", "members", "threshold")),
        ceremony["verification_shares"],
    )
    yield "derived", ours == theirs, epoch

    ready = keygen.ready(said("share_proof", epoch["activated_at"]), transcript, shares)
    signs = keygen.has_signed(said("key_proof", epoch["activated_at"]), transcript, key)
    yield "proven", signs and len(ready) >= committee["min_ready"] >= threshold, (number, signs, ready)
