"""An exported log, read and verified from docs/protocol.md and docs/protocol.md alone."""

from functools import cache
from types import SimpleNamespace

from coincurve import PublicKey
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from bitcoin import Reader, sha256, tagged, verifies
from terms import leb128

EXPORT = b"bulletin-log-v1\n"
CUT = b"custody-cut-v1\n\0"


def block_hash(height, time, parent, body):
    return sha256(b"bulletin/block/v1" + height.to_bytes(8) + time.to_bytes(8) + parent + sha256(body))


def is_signed(key, message, signature):
    try:
        return bool(VerifyKey(key).verify(message, signature))
    except BadSignatureError:
        return False


def certifies(reader, digest, namespace, replicas):
    start = reader.at
    for _ in ("epoch", "view", "parent view"):
        reader.leb128()
    named = reader.take(32)
    message = b"\x35bulletin/v1/" + namespace + b"_FINALIZE" + reader.data[start : reader.at]
    bitmap = int.from_bytes(reader.take((reader.number(8) + 7) // 8), "little")
    signers = [key for index, key in enumerate(sorted(replicas)) if bitmap >> index & 1]
    if named != digest or reader.leb128() != len(signers):
        return False
    is_quorum = len(signers) >= len(replicas) - (len(replicas) - 1) // 3
    return is_quorum and all(is_signed(key, message, reader.take(64)) for key in signers)


def framed(*frames):
    return b"".join(len(frame).to_bytes(4) + frame for frame in frames)


def hello(namespace):
    return framed(b"\x01\x01" + namespace)


def ask_head(namespace, challenge):
    return hello(namespace) + framed(b"\x03" + challenge)


def append_request(tag, request, script):
    """For a request without a `max_fee`."""
    author, signature, id = (bytes.fromhex(request[field].replace("-", "")) for field in ("account", "signature", "id"))
    hints = even_y(author) + even_y(signature[:32])
    entry = b"\x00" + author + signature + hints + id + request["amount"].to_bytes(8) + script
    return framed(b"\x02" + tag + len(entry).to_bytes(4) + entry)


@cache
def read_head(text, challenge, key, namespace, replicas):
    """The height and hash of a replica's newest block, if it has one, and whether the answer is `sound`."""
    reader, head = Reader(bytes.fromhex(text)), SimpleNamespace(height=0, hash=b"", sound=False)
    if reader.take(1) != b"\x82":
        return head
    live, signature = reader.take(1), reader.take(64)
    if not reader.done():
        header = reader.take(80)
        head.height, head.hash = int.from_bytes(header[:8]), sha256(b"bulletin/block/v1" + header)
    message = b"\x31bulletin/v1/" + namespace + b"_HEAD" + challenge + live + head.hash
    is_final = not head.hash or certifies(reader, head.hash, namespace, replicas)
    head.sound = is_final and is_signed(key, message, signature)
    return head


def parts(data):
    """An export's volumes, each with its namespace, its first and last heights, its unread records, and any cuts."""
    reader = Reader(data)
    while not reader.done():
        if reader.take(len(EXPORT)) != EXPORT:
            raise ValueError("not an export")
        part = SimpleNamespace(namespace=reader.take(32), first=reader.number(8), last=reader.number(8), records=[])
        while not reader.done() and not data.startswith((EXPORT, CUT), reader.at):
            part.records.append(reader.take(reader.number(4))[1:])
        part.cuts = []
        while data.startswith(CUT, reader.at):
            reader.take(len(CUT))
            part.cuts.append(reader.take(reader.number(4)))
            if reader.number(1):
                raise ValueError("a cut in an export brings no volumes")
        yield part


def read_cut(signed: bytes, federation: bytes, blocks: dict[int, SimpleNamespace]) -> SimpleNamespace:
    """The cut block after these, and the volume that it `opens`. The caller must judge who has `stopped` and `approved`."""
    reader = Reader(signed)
    term, at_volume = reader.leb128(), reader.at
    reader.leb128()
    volume = signed[at_volume : reader.at]
    position, parent, time, at_rules = reader.leb128(), reader.take(32), reader.leb128(), reader.at
    reader.leb128()
    replicas = tuple(bytes.fromhex(card["key"]) for card in many(reader, replica))
    digest = tagged("custody/cut/v1", federation + signed[: reader.at])
    amended = volume + signed[at_rules : reader.at] + bytes(3)
    namespace = tagged("custody/volume/v1", federation + (position + 1).to_bytes(8) + digest + amended)

    def stop(_: Reader) -> tuple[str, bool]:
        start, own_term, at, named = reader.at, reader.leb128(), reader.leb128(), reader.take(32)
        message, member = tagged("custody/stop/v1", federation + signed[start : reader.at]), reader.take(32)
        is_kept = own_term == term and at in blocks and blocks[at].hash == named
        return member.hex(), verifies(member, message, counted(reader)) and is_kept

    def approval(_: Reader) -> tuple[str, bool]:
        custodian = reader.take(32)
        return custodian.hex(), verifies(custodian, digest, counted(reader))

    stops, approvals, last = dict(many(reader, stop)), dict(many(reader, approval)), blocks[len(blocks)]
    follows = (position, parent, time) == (len(blocks), last.hash, last.time)
    block = SimpleNamespace(stamp=time, time=time, hash=digest, body=b"", entries=[], stopped=set(stops), approved=set(approvals))
    block.sound = follows and reader.done() and all(stops.values()) and all(approvals.values())
    block.opens = SimpleNamespace(namespace=namespace, base=position + 1, replicas=replicas, proposal=None)
    block.unchanged = amended[len(volume) :]
    return block


def read_records(part, replicas):
    """Each block, and whether it is `sound`: it extends the one before, and any certificate is valid."""
    previous = block_hash(0, 0, part.namespace, b"")
    for due, frame in enumerate(map(Reader, part.records), 1):
        height, stamp, parent = frame.number(8), frame.number(8), frame.take(32)
        body = frame.take(frame.number(4))
        sound = (part.first, height, parent) == (1, due, previous)
        previous = block_hash(height, stamp, parent, body)
        # Only the last block needs a certificate of its own.
        if not frame.done() or due == len(part.records):
            sound = sound and not frame.done() and certifies(frame, previous, part.namespace, replicas)
        yield SimpleNamespace(height=height, stamp=stamp, hash=previous, sound=sound, body=body)


@cache
def read_export(text, federation, replicas, unchanged=b""):
    """The volumes, and the blocks by position, each with the state machine's `time` and its well-signed entries.
    If volume 0 may end by its size, give `no_change` of the genesis file."""
    volumes, blocks, now, found = [], {}, 0, list(parts(bytes.fromhex(text)))
    for part in found:
        base, proposal = len(blocks), opener(part.namespace, federation, blocks)
        if volumes and volumes[-1].namespace == part.namespace:  # A cut has opened it.
            replicas = volumes.pop().replicas
        elif proposal:
            replicas = tuple(bytes.fromhex(replica["key"]) for replica in proposal.amendment.replicas)
            unchanged = no_change(proposal.amendment.rules, proposal.amendment.replicas)
        elif part.namespace != (by_size(federation, blocks, len(volumes) - 1, unchanged) if volumes else federation):
            raise ValueError(f"nothing on this federation's log opens the volume after position {base}")
        volumes.append(SimpleNamespace(namespace=part.namespace, base=base, replicas=replicas, proposal=proposal))
        for block in read_records(part, replicas):
            if block.height > part.last and (part.cuts or part is not found[-1]):  # Void, and there only to prove the last.
                blocks[base + part.last].sound &= block.sound
                continue
            block.time = now = max(now, block.stamp)
            block.entries = list(entries(block.body, base + block.height, federation))
            blocks[base + block.height] = block
        for cut in part.cuts:
            block = read_cut(cut, federation, blocks)
            block.height = len(blocks) + 1 - volumes[-1].base
            blocks[len(blocks) + 1] = block
            volumes.append(block.opens)
            unchanged = block.unchanged
    return volumes, blocks


def no_change(rules: int, replicas: list[dict[str, str]]) -> bytes:
    """An amendment that keeps these, less the number of its volume."""
    peers = ["@".join(card[field] for field in ("peer_address", "provider") if field in card) for card in replicas]
    fields = [text.encode() for card, peer in zip(replicas, peers, strict=True) for text in (card["name"], card["key"], peer, card["client_address"])]
    return leb128(rules) + leb128(len(replicas)) + b"".join(leb128(len(field)) + field for field in fields) + bytes(3)


def by_size(federation: bytes, blocks: dict[int, SimpleNamespace], volume: int, unchanged: bytes) -> bytes:
    """The next namespace, if this volume ends by its size with the last of these blocks."""
    end = len(blocks).to_bytes(8) + blocks[len(blocks)].hash
    return tagged("custody/volume/size/v1", federation + end + leb128(volume) + unchanged)


def opener(namespace, federation, blocks):
    """A proposal of the amendment that gives this namespace, if its volume ends with the last of these blocks."""
    for entry in (entry for block in blocks.values() for entry in block.entries):
        if amendment := getattr(entry, "amendment", None):
            end = len(blocks).to_bytes(8) + blocks[len(blocks)].hash
            if tagged("custody/volume/v1", federation + end + amendment.encoded) == namespace:
                return entry
    return None


def entries(body, position, federation):
    reader = Reader(body)
    while not reader.done():
        reader.take(8)
        entry = reader.take(reader.number(4))
        if not entry:
            continue
        author, signature, body = entry[1:33], entry[33:97], entry[97 if entry[0] == 1 else 161 :]
        tag = {0: "ledgerline/withdrawal/v1", 2: "ledgerline/withdrawal/v2", 3: "ledgerline/withdrawal/v3"}
        first, *further = entry[0] == 3 and signers(Reader(body[32:])) or [author]
        end = len(body) - 64 * len(further)
        message = tagged(tag.get(entry[0], "custody/statement/v1"), federation + author + body[:end])
        signatures = [signature, *(body[at : at + 64] for at in range(end, len(body), 64))]
        is_valid = all(verifies(key, message, its) for key, its in zip([first, *further], signatures))
        if is_valid and (entry[0] == 1 or entry[97:161] == even_y(first) + even_y(signature[:32])):
            fields = statement(Reader(body)) if entry[0] == 1 else {"kind": "request", "message": message.hex()}
        else:
            fields = {"kind": "forged"}
        # No statement is read to its end, and a basis is as long as its kind says.
        basis = entry[-16:] if fields["kind"] in ("report", "checkpoint", "pause", "pause_accounts", "remoteness") else entry[-32:]
        signed = {"author": author.hex(), "entry_signature": signature.hex(), "basis": basis, "size": len(entry)}
        yield SimpleNamespace(position=position, **signed, **fields)


def signers(terms):
    _order, _includes_fee = many(terms, Reader.leb128), terms.take(1)
    return many(terms, lambda _: terms.take(32))


def even_y(x):
    return PublicKey(b"\x02" + x).format(compressed=False)[33:]


def counted(reader):
    return reader.take(reader.leb128())


def statement(reader):
    match reader.leb128():
        case 0:
            return motion(reader)
        case 1:
            return {"kind": "approve", "motion": reader.take(32)}
        case 2:
            return {"kind": "dealing", "ceremony": reader.leb128(), "dealing": counted(reader)}
        case 3:
            ceremony, good, valid, invalid = (reader.leb128() for _ in range(4))
            return {"kind": "verdict", "ceremony": ceremony, "good_shares": good, "checked_escrows": valid | invalid}
        case 4:
            ceremony, start = reader.leb128(), reader.at
            tip, fee_rate = reader.leb128(), reader.leb128()
            observed = {"tip": tip, "fee_rate": fee_rate, "observation": reader.data[start : reader.at]}
            return {"kind": "share_proof", "ceremony": ceremony, **observed, "signature": counted(reader)}
        case 5:
            return {"kind": "key_proof", "ceremony": reader.leb128(), "signature": counted(reader)}
        case 6:
            return report(reader)
        case 7:
            return {"kind": "chunk"}
        case 8:
            checkpoint = {"position": reader.leb128(), "bytes": reader.leb128(), "digest": reader.take(32).hex()}
            return {"kind": "checkpoint", "checkpoint": checkpoint}
        case 9:
            return {"kind": "escrow", "ceremony": reader.leb128(), "escrow": counted(reader)}
        case 10:
            signed = {"kind": "signed", "number": reader.leb128(), "signatures": many(reader, counted)}
            return signed | {"timing": [reader.leb128() for _ in range(3)], "list": reader.take(1)[0], "taken_at": reader.leb128()}
        case 11:
            return {"kind": "pause", "seen": reader.leb128(), "pause": bool(reader.leb128())}
        case 12:
            return {"kind": "remoteness", "seen": reader.leb128(), "ceremony": reader.leb128(), "ms": many(reader, Reader.leb128)}
        case 13:
            seen, accounts = reader.leb128(), many(reader, lambda _: reader.take(32).hex())
            return {"kind": "pause_accounts", "seen": seen, "accounts": accounts, "pause": bool(reader.leb128())}
    return {"kind": "other"}


def many(reader, item):
    """A list, or an optional value."""
    return [item(reader) for _ in range(reader.leb128())]


def report(reader):
    attests, tip, fee_rate, _relayed, _watched_keys, epochs = (reader.leb128() for _ in range(6))
    stamps, _lost = dict(many(reader, summary)), many(reader, counted)
    attestation = {"attests": attests, "rules": reader.leb128(), "fingerprint": reader.take(4)}
    _stuck = many(reader, lambda _: (reader.leb128(), reader.leb128()))
    sheet = reader.leb128() and reader.take(16)
    unable, _replacement = many(reader, lambda _: reader.leb128()), many(reader, counted)
    seen = {"tip": tip, "fee_rate": fee_rate, "epochs": epochs}
    seen["names"] = [f"{number - 2**63:015x}" for number in unable if number >= 2**63]
    return {"kind": "report", "blocks": list(stamps), "stamps": stamps, **seen, **attestation, "sheet": sheet}


def summary(reader):
    height, digest, _parent, time = reader.leb128(), counted(reader), counted(reader), reader.leb128()
    reader.take(32 * reader.leb128())
    return (height, digest[::-1].hex()), time


def motion(reader):
    """Its kind is `rotate` if it starts a ceremony, as an amendment may."""
    start, fields = reader.at, {"ceremony": reader.leb128()}
    _expiry, action = reader.leb128(), reader.leb128()
    match action:
        case 0:
            fields |= {"kind": "rotate", "parent": reader.leb128(), "committee": committee(reader)}
        case 3:
            fields |= {"kind": "release", "credits": many(reader, credit)}
        case 6:
            amended = amendment(reader)
            kind = "rotate" if amended.committee else "amend"
            fields |= {"kind": kind, "amendment": amended, "committee": amended.committee}
        case 1:
            pass
        case 2 | 8 | 10:
            reader.leb128()
        case 4 | 5:
            counted(reader)
        case 7:
            reader.take(32), reader.leb128()
        case 9:
            many(reader, lambda _: (counted(reader), [reader.leb128() for _ in range(4)], reader.take(32)))
        case _:
            return {"kind": "other"}
    return {"kind": "other", **fields, "motion": tagged("custody/motion/v1", reader.data[start : reader.at])}


def credit(reader):
    return (counted(reader)[::-1].hex(), reader.leb128()), reader.take(32).hex()


def replica(reader):
    card = {field: counted(reader).decode() for field in ("name", "key", "peer_address", "client_address")}
    return card | dict(zip(("peer_address", "provider"), card["peer_address"].rsplit("@", 1), strict=False))


def amendment(reader):
    start, amended = reader.at, SimpleNamespace(volume=reader.leb128(), rules=reader.leb128())
    amended.replicas = many(reader, replica)
    amended.params = dict(many(reader, lambda _: (counted(reader).decode(), reader.leb128())))
    amended.committee = reader.leb128() and committee(reader)
    amended.digest = tagged("custody/amendment/v1", reader.data[start : reader.at] + b"\x00")
    amended.signatures = many(reader, lambda _: bytes.fromhex(counted(reader).decode()))
    amended.encoded = reader.data[start : reader.at]
    return amended


def committee(reader):
    return {"threshold": reader.leb128(), "min_ready": reader.leb128(), "members": many(reader, card)}


def card(reader):
    name, _endpoint = counted(reader).decode(), counted(reader)
    keys = {key: reader.take(32).hex() for key in ("identity", "encryption", "custodian")}
    for _proof in keys:
        counted(reader)
    return {"name": name, **keys}
