"""A gateway's proof, checked by the four steps of docs/protocol.md with nothing but the genesis file."""

from types import SimpleNamespace

from bitcoin import Reader, sha256, tagged, verifies
from bulletin import counted, many, motion, report
from terms import signed_part

REASONS = ["bad_destination", "dust", "insufficient_balance", "insufficient_liquidity", "reserve_low", "fee_too_low"]
REASONS += ["not_available", "over_limit", "not_allowed", "over_daily_limit", "frozen", "cancelled", "not_announced"]
REASONS += ["order_used"]


def with_bytes(item, reader):
    start, value = reader.at, item(reader)
    return value, reader.data[start : reader.at]


def seal(reader):
    return SimpleNamespace(author=reader.take(32), signature=counted(reader), basis=counted(reader))


def vote(reader):
    """Its motion, and each seal with the statement that it covers."""
    fields, encoded = with_bytes(motion, reader)
    statements = b"\0" + encoded, b"\1" + fields["motion"]
    return fields, many(reader, lambda _: (statements[reader.leb128()], seal(reader)))


def header(reader):
    start, sheet = reader.at, SimpleNamespace(number=reader.leb128(), position=reader.leb128(), block=reader.take(32))
    sheet.time, sheet.active = reader.leb128(), reader.take(32 * reader.leb128()).hex()
    sheet.motion, sheet.ceremony = reader.take(32), reader.leb128()
    sheet.contents, sheet.links = reader.take(32), [reader.take(32) for _ in range(6)]
    sheet.hash = tagged("custody/sheet/v1", reader.data[start : reader.at])
    return sheet


def fate(reader):
    if reader.leb128() == 0:
        return {"sequence": reader.leb128(), "fee": reader.leb128()}
    code, prices = REASONS[:8][reader.leb128()], many(reader, Reader.leb128)
    if code == "not_available" and prices:  # The reasons of rules 5 are written so.
        return {"code": REASONS[prices[0]]}
    return {"code": code} | {"price": price for price in prices}


def page(reader):
    decided = dict(many(reader, lambda _: (reader.take(22), (reader.take(32), fate(reader)))))
    expired = range(reader.leb128(), reader.leb128())
    return SimpleNamespace(decided=decided, expired=expired, forgotten=many(reader, lambda _: reader.take(22)))


def contents(reader):
    """A page with its sheet's outline, and the bytes of that outline."""
    outline, encoded = with_bytes(lambda _: many(reader, lambda _: (reader.take(22), reader.take(32))), reader)
    given, page_bytes = with_bytes(page, reader)
    given.outline, given.hash = outline, tagged("custody/page/v1", page_bytes)
    return given, encoded


def verify(text, federation, founders):
    """The headers from the newest back, and the last one's contents if they are given. None if it is no proof."""
    reader, chosen, candidates, due = Reader(bytes.fromhex(text)), {federation: founders}, {(federation, 0)}, None

    def vouchers(role, sealed):
        """The motions of whose committees a threshold has signed."""
        authors = set()
        for statement, it in sealed:
            message = tagged("custody/statement/v1", federation + it.author + statement + it.basis)
            if verifies(it.author, message, it.signature):
                authors.add(it.author.hex())
        return {id for id, each in chosen.items() if sum(card[role] in authors for card in each["members"]) >= each["threshold"]}

    for moved, sealed in many(reader, vote):
        carriers = vouchers("custodian", sealed)
        candidates = {(id, epoch) for id, epoch in candidates if id in carriers and moved.get("parent", epoch) == epoch}
        if not candidates or due not in (None, moved["ceremony"]):
            return None
        candidates |= {(moved["motion"], epoch + 1) for _, epoch in candidates}
        chosen[moved["motion"]], due = moved["committee"], moved["ceremony"] + 1
    reports = many(reader, lambda _: (seal(reader), *with_bytes(report, reader)))
    headers = [header(reader), *many(reader, header)]
    given, encoded = next(iter(many(reader, contents)), (None, None))
    naming = [(b"\6" + statement, it) for it, said, statement in reports if said["sheet"] == headers[0].hash[:16]]
    is_linked = all(earlier.hash in later.links for later, earlier in zip(headers, headers[1:]))
    is_named = not given or tagged("custody/outline/v1", encoded) == headers[-1].contents
    is_vouched = headers[0].motion in vouchers("identity", naming)
    return (headers, given) if reader.done() and is_vouched and is_linked and is_named else None


def fate_of(request, federation, sheet):
    """What a sheet's contents show of a request: fields of its answer, "never" to be paid, or None."""
    account, id = bytes.fromhex(request["account"]), bytes.fromhex(request["id"].replace("-", ""))
    tag, part = signed_part(request)
    signed = federation + account + id + part + bytes.fromhex(request["script"])
    mark = id[:6] + sha256(id + account)[:16]
    if [digest for first, digest in sheet.outline if first <= mark][-1:] != [sheet.hash]:
        return None
    if mark in sheet.decided:
        message, decision = sheet.decided[mark]
        return decision if message == tagged(tag, signed) else "never"
    return "never" if int.from_bytes(id[:6]) in sheet.expired and mark not in sheet.forgotten else None
