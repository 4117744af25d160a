"""A request's `terms`, as they are signed."""

import uuid
from typing import Any


def leb128(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + leb128(number >> 7)


def keys(some: list[str]) -> bytes:
    return leb128(len(some)) + bytes.fromhex("".join(some))


def encode(terms: Any) -> bytes:
    match terms.get("control"):
        case None:
            control = b"\0"
        case "freeze":
            control = b"\1\1"
        case {"cancel": it}:
            control = b"\1\2\x10" + uuid.UUID(it).bytes
        case {"close_orders": it}:
            control = b"\1\3" + leb128(it["first"]) + leb128(it["last"])
        case {"policy": it}:
            control = b"\1\0" + bytes.fromhex(it["spender"]) + keys(it["approvers"]) + bytes([it["quorum"]])
            control += leb128(it["delay_s"]) + leb128(it["daily_limit"])
    order = b"\1" + leb128(terms["order"]) if "order" in terms else b"\0"
    signers = keys(terms.get("signers", [])) + bytes([terms.get("approved", 0)])
    return order + bytes([terms.get("includes_fee", 0)]) + signers + control + leb128(terms.get("priority_fee", 0))


def signed_part(request: dict[str, Any]) -> tuple[str, bytes]:
    """Its tag, and what is signed between its id and its script."""
    amounts = [request[field].to_bytes(8) for field in ("amount", "max_fee") if field in request]
    parts = [*amounts, encode(request["terms"])] if "terms" in request else amounts
    return f"ledgerline/withdrawal/v{len(parts)}", b"".join(parts)


def priority_fee(request: dict[str, Any]) -> int:
    return int(request.get("terms", {}).get("priority_fee", 0))
