"""Whose deposit an output is, as docs/protocol.md says."""

from collections.abc import Container, Iterable, Sequence
from typing import Any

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


class Openings:
    """Which payments an opening claims. Events say what came before it, and are believed only as far as reports bear them out."""

    def __init__(self, events: Iterable[dict], reports: Iterable[Any]) -> None:
        self.tips: dict[int, int] = {}
        self.early: dict[str, int] = {}
        waiting = sorted(reports, key=lambda report: -report.position)
        names: set[str] = set()
        highest = settled = tip = 0
        for event in events:
            while waiting and waiting[-1].position < event["position"] + (event["type"] == "paid_early"):
                report = waiting.pop()
                highest = max(highest, report.tip)
                names.update(report.names)
            match event["type"]:
                case "block_settled" | "resumed":
                    settled = event["height"]
                case "opening_tip":
                    tip = min(event["tip"], highest)
                case "paid_early" if event["txid_prefix"] in names:
                    self.early.setdefault(event["txid_prefix"], len(self.tips))
                case "address_opened":
                    self.tips[event["number"]] = max(tip, settled)

    def follows_opening(self, number: int, txid: str, height: int) -> bool:
        """Whether a payment to this number, in a block of this height, is its owner's."""
        return height > self.tips.get(number, height) and number <= self.early.get(txid[:15], number)
