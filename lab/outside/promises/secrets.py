"""P5. No node, nor any group below the threshold, reveals a signing key. Little of this shows from outside."""

from collections import defaultdict

from coincurve import PublicKey

from bitcoin import tagged

CLAUSES = {
    "threshold": "an epoch's threshold is above two thirds, and at least as many dealers were counted",
    "nonces": "a nonce point on the ledger is in one signature only",
    "disks": "a file in a signer's data folder is a replica's too, or has no share or key at any offset",
    "logs": "a signer's log prints no share or key in hex",
}


def check(facts):
    for epoch in facts.epochs:
        dealers = set(facts.ceremony_of(epoch["epoch"])["counted"])
        yield "threshold", len(dealers) >= epoch["threshold"] > 2 * len(epoch["members"]) / 3, epoch
    uses = defaultdict(set)
    for transaction in facts.signed:
        for index, witness in enumerate(transaction.witnesses):
            uses[b"".join(witness)[:32]].add((transaction.txid, index, b"".join(witness)))
    for nonce, signatures in uses.items():
        yield "nonces", len(signatures) == 1, nonce.hex()

    public = {share[2:] for ceremony in facts.ceremonies for share in ceremony["verification_shares"] or []}
    public |= {epoch["group_key"] for epoch in facts.epochs}
    for row in facts.rows["file"]:
        data = bytes.fromhex(row["hex"])
        windows = {data[at : at + 32] for at in range(len(data) - 31)}
        yield "disks", not any(opens(window, public) for window in windows), row["path"]
    for row in facts.rows["printed"]:
        yield "logs", not any(opens(bytes.fromhex(word), public) for word in row["words"]), row["node"]


def opens(secret, public):
    """Whether these bytes are the secret of one of these keys, as it is or with the taproot tweak."""
    try:
        key = PublicKey.from_valid_secret(secret).format()[1:]
    except ValueError:
        return False
    return key.hex() in public or PublicKey(b"\x02" + key).add(tagged("TapTweak", key)).format()[1:].hex() in public
