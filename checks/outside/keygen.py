"""A ceremony's key, derived from its dealings as docs/cryptography.md describes."""

from functools import cache

from coincurve import PublicKey

from bitcoin import tagged, verifies

ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141


def digest(name, data):
    return tagged(f"ledgerline/keygen/{name}/v1", data)


def x_only(point):
    return point.format()[1:]


def context(federation, ceremony, committee):
    keys = b"".join(bytes.fromhex(member["encryption"]) for member in committee["members"])
    return digest("context", federation + ceremony.to_bytes(8) + committee["threshold"].to_bytes(4) + keys)


def is_valid(dealing, dealer, context, threshold, size):
    body, proofs = dealing[:-128], dealing[-128:]
    signed = context + dealer.to_bytes(4) + body
    return (
        len(dealing) == 64 * threshold + 32 * size + 192
        and verifies(body[:32], digest("constant-term", signed), proofs[:64])
        and verifies(body[64 * threshold :][:32], digest("ephemeral-key", signed), proofs[64:])
    )


@cache
def derive(dealings, context, threshold, size):
    """From `(dealer, dealing)` pairs: the transcript, the internal and output keys, and the verification shares."""
    transcript = digest("transcript", context + b"".join(dealer.to_bytes(4) + data for dealer, data in dealings))
    terms = [
        PublicKey.combine_keys([PublicKey(b"\x04" + data[64 * k :][:64]) for _, data in dealings])
        for k in range(threshold)
    ]
    terms[0] = terms[0].add(digest("offset", transcript))
    shares = [
        PublicKey.combine_keys([term.multiply(pow(x, k, ORDER).to_bytes(32)) for k, term in enumerate(terms)])
        for x in range(1, size + 1)
    ]
    internal = x_only(terms[0])
    return transcript, internal, x_only(PublicKey(b"\x02" + internal).add(tagged("TapTweak", internal))), shares
