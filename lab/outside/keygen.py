"""A ceremony's key, derived from its dealings as docs/protocol.md describes."""

from functools import cache
from itertools import count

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


def evaluate(terms, x):
    return PublicKey.combine_keys([term.multiply(pow(x, k, ORDER).to_bytes(32)) for k, term in enumerate(terms)])


@cache
def escrowed(escrow, dealing, dealer, context, threshold, keys):
    """The members whose shares this escrow holds, as a set of bits; none if it is not valid."""
    bits, challenge = int.from_bytes(escrow[:16]), escrow[16:48]
    members = [index for index in range(128) if bits >> index & 1]
    if len(escrow) != 3696 + 1152 * len(members) or bits >> len(keys):
        return 0
    sealed, stream = set(), (byte for at in count() for byte in digest("escrow-choice", challenge + at.to_bytes(4)))
    while len(sealed) < 36:
        sealed |= {next(stream)} & set(range(192))
    terms = [PublicKey(b"\x04" + dealing[64 * k :][:64]) for k in range(threshold)]
    minus_images = [evaluate(terms, index + 1).multiply((ORDER - 1).to_bytes(32)) for index in members]
    seeds = (escrow[at : at + 16] for at in range(48, 2544, 16))
    words = (escrow[at : at + 32] for at in range(2544, len(escrow), 32))
    committed = subject = digest("escrow", context + dealer.to_bytes(4) + dealing + escrow[:16])
    for number in range(192):
        prefix = subject + number.to_bytes(4)
        if number in sealed:
            round_key, pads = next(words), [minus_image.add(next(words)) for minus_image in minus_images]
        else:
            secret = digest("escrow-key", prefix + next(seeds))
            round_key, pads = x_only(PublicKey.from_secret(secret)), []
            for index in members:
                shared = x_only(PublicKey(b"\x02" + keys[index]).multiply(secret))
                pads.append(PublicKey.from_secret(digest("escrow-pad", prefix + index.to_bytes(4) + round_key + shared)))
        committed += round_key + b"".join(pad.format(compressed=False)[1:] for pad in pads)
    return bits if digest("escrow-challenge", committed) == challenge else 0


@cache
def derive(dealings, context, threshold, size):
    """From `(dealer, dealing)` pairs: the transcript, the internal and output keys, and the verification shares."""
    transcript = digest("transcript", context + b"".join(dealer.to_bytes(4) + data for dealer, data in dealings))
    terms = [
        PublicKey.combine_keys([PublicKey(b"\x04" + data[64 * k :][:64]) for _, data in dealings])
        for k in range(threshold)
    ]
    terms[0] = terms[0].add(digest("offset", transcript))
    shares = [evaluate(terms, x) for x in range(1, size + 1)]
    internal = x_only(terms[0])
    return transcript, internal, x_only(PublicKey(b"\x02" + internal).add(tagged("TapTweak", internal))), shares


def ready(proofs: list[tuple], transcript: bytes, shares: list) -> set[int]:
    """The members whose proofs of their shares verify."""
    return {
        index
        for index, it in proofs
        if verifies(x_only(shares[index]), digest("share-proof", transcript + index.to_bytes(4) + it.observation), it.signature)
    }


def has_signed(proofs: list[tuple], transcript: bytes, key: bytes) -> bool:
    return any(verifies(key, digest("group-proof", transcript), proof.signature) for _, proof in proofs)
