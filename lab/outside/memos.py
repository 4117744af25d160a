"""Whose deposit an output is, as docs/protocol.md says."""

from collections.abc import Container, Sequence

FIELD = 2**256 - 2**32 - 977
UNOWNED = ("no_memo", "ambiguous", "bad_memo")
MALFORMED = "malformed"


def note(script: bytes) -> str | None:
    """An account in hex, "reserve", MALFORMED, or None if the script is not meant as a memo."""
    if script == b"\x6a\x03LL\x00":
        return "reserve"
    if len(script) == 37 and script.startswith(b"\x6a\x23LL\x01"):
        return script[5:].hex()
    return MALFORMED if script[:1] == b"\x6a" and b"LL" in script[3 if len(script) == 79 else 1 : 5] else None


def is_valid(memo: str) -> bool:
    if memo in ("reserve", MALFORMED):
        return memo == "reserve"
    x = int(memo, 16)
    return x < FIELD and pow(x**3 + 7, (FIELD - 1) // 2, FIELD) == 1


def owners(scripts: Sequence[bytes], ours: Container[bytes]) -> dict[int, tuple[str | None, str]]:
    """For each of a transaction's outputs to us: its memo, and the reason for holding it if it has none."""
    places = [vout for vout, script in enumerate(scripts) if script in ours]
    different = {said for script in scripts if (said := note(script))}
    if different <= {MALFORMED}:
        return dict.fromkeys(places, (None, "no_memo"))
    if len(different) == 1:
        (only,) = different
        return dict.fromkeys(places, (only if is_valid(only) else None, "bad_memo"))
    return dict.fromkeys(places, (None, "ambiguous"))


def follows_opening(tips: Sequence[dict], number: int, height: int, stamp: int) -> bool:
    """Whether a block is higher than an address's `opening_tip`, or as high and later. Only then does the owner get its payments."""
    event = next((event for event in reversed(tips) if event["number"] <= number), None)
    return event is None or (height, stamp) > (event["tip"], event["time_s"])
