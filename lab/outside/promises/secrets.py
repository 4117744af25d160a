"""P5. No node, nor any group below the threshold, reveals a signing key. Little of this shows from outside."""

import multiprocessing
import os
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import compress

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
    for row in facts.rows["printed"]:
        yield "logs", not any(opens(bytes.fromhex(word), public) for word in row["words"]), row["node"]
    files = [(row["path"], bytes.fromhex(row["hex"])) for row in facts.rows["file"]]
    # Every signer keeps the same blocks, so most windows recur, and each is tried once.
    windows = list({data[at : at + 32] for _, data in files for at in range(len(data) - 31)})
    # This pool ends its workers without a signal. They inherit our handler of SIGTERM, and one could die holding a lock.
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("fork")) as pool:
        leaks = list(compress(windows, pool.map(partial(opens, public=public), windows, chunksize=20_000)))
    for path, data in files:
        yield "disks", not any(leak in data for leak in leaks), path


def opens(secret, public):
    """Whether these bytes are the secret of one of these keys, as it is or with the taproot tweak."""
    try:
        key = PublicKey.from_valid_secret(secret).format()[1:]
    except ValueError:
        return False
    return key.hex() in public or PublicKey(b"\x02" + key).add(tagged("TapTweak", key)).format()[1:].hex() in public
