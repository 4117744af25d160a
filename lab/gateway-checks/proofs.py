"""Checks a gateway's proofs by docs/protocol.md alone, as a client in another language would."""

import hashlib
import io
import time
import tomllib
import uuid

import devnet as devnets
from coincurve import PublicKeyXOnly


def tagged(tag, data):
    return hashlib.sha256(2 * hashlib.sha256(tag.encode()).digest() + data).digest()


class Reader(io.BytesIO):
    def number(self):
        low = self.read(1)[0]
        return low if low < 128 else low - 128 + (self.number() << 7)

    def counted(self):
        return self.read(self.number())

    def many(self, item):
        """A list, or an optional value."""
        return [item() for _ in range(self.number())]

    def raw(self, item):
        start, value = self.tell(), item()
        return value, self.getvalue()[start : self.tell()]

    def card(self):
        _name, _endpoint = self.counted(), self.counted()
        card = {key: self.read(32).hex() for key in ("identity", "encryption", "custodian")}
        for _proof in card:
            self.counted()
        return card

    def rotation(self):
        ceremony, _expires, action, parent, threshold, _min_ready = (self.number() for _ in range(6))
        assert action == 0, "this devnet has had no amendment"
        return {"ceremony": ceremony, "epoch": parent + 1, "threshold": threshold, "members": self.many(self.card)}

    def seal(self):
        return self.read(32), self.counted(), self.counted()

    def vote(self):
        (committee, motion), seals = self.raw(self.rotation), self.many(lambda: (self.number(), self.seal()))
        id = tagged("custody/motion/v1", motion)
        statements = [b"\0" + motion, b"\1" + id]
        return id, committee, [(seal, statements[kind]) for kind, seal in seals]

    def report(self):
        """The sheet that it names."""
        _position, _tip, _rate, _relayed, _watched, _epochs = (self.number() for _ in range(6))
        self.many(lambda: (self.number(), self.counted(), self.counted(), self.number(), self.many(lambda: self.read(32))))
        _lost, _rules, _fingerprint = self.many(self.counted), self.number(), self.read(4)
        self.many(lambda: (self.number(), self.number()))
        sheet, _unable = self.many(lambda: self.read(16)), self.many(self.number)
        _replacement = self.many(self.counted)
        return sheet

    def header(self):
        _number, _position, _block, time_ms = self.number(), self.number(), self.read(32), self.number()
        active, motion, _ceremony = self.many(lambda: self.read(32)), self.read(32), self.number()
        contents, links = self.read(32), [self.read(32) for _ in range(6)]
        return {"time_ms": time_ms, "active": active, "motion": motion, "contents": contents, "links": links}

    def fate(self):
        if self.number() == 0:
            return {"sequence": self.number(), "fee": self.number()}
        return {"reason": self.number(), "price": self.many(self.number)}

    def outline(self):
        return self.many(lambda: (self.read(22), self.read(32)))

    def page(self):
        decided = dict(self.many(lambda: (self.read(22), (self.read(32), self.fate()))))
        _expired_from, _expired_before, _forgotten = self.number(), self.number(), self.many(lambda: self.read(22))
        return decided


def verify(genesis, proof):
    """The newest header, and the decisions on one page of the last sheet."""
    federation, reader = hashlib.sha256(genesis).digest(), Reader(bytes.fromhex(proof))
    founders = tomllib.loads(genesis.decode())["committee"]
    chosen, by_epoch, due = {federation: founders}, {0: founders}, None

    def require_quorum(committee, role, sealed):
        authors = set()
        for (author, signature, basis), statement in sealed:
            message = tagged("custody/statement/v1", federation + author + statement + basis)
            assert PublicKeyXOnly(author).verify(signature, message)
            authors.add(author.hex())
        assert sum(card[role] in authors for card in committee["members"]) >= committee["threshold"]

    for id, voted, sealed in reader.many(reader.vote):
        assert due in (None, voted["ceremony"])
        parent = voted["epoch"] - 1
        require_quorum(by_epoch[parent], "custodian", sealed)
        chosen[id], by_epoch, due = voted, {parent: by_epoch[parent], parent + 1: voted}, voted["ceremony"] + 1
    reports = reader.many(lambda: (reader.seal(), *reader.raw(reader.report)))
    newest, encoded = reader.raw(reader.header)
    name = tagged("custody/sheet/v1", encoded)[:16]
    naming = [(seal, b"\6" + report) for seal, named, report in reports if named == [name]]
    require_quorum(chosen[newest["motion"]], "identity", naming)
    last = newest
    for header, encoded in reader.many(lambda: reader.raw(reader.header)):
        assert tagged("custody/sheet/v1", encoded) in last["links"]
        last = header
    for outline, encoded in reader.many(lambda: reader.raw(reader.outline)):
        assert tagged("custody/outline/v1", encoded) == last["contents"]
        decided, encoded = reader.raw(reader.page)
        assert tagged("custody/page/v1", encoded) in [digest for _first, digest in outline]
        return newest, decided
    return newest, {}


def check(devnet):
    genesis = (devnet.folder / "net/genesis.toml").read_bytes()
    request = devnet.withdraw(devnet.request())
    path, deadline = f"{request['account']}/{request['id']}", time.monotonic() + 120
    while "proof" not in (answer := devnet.get(f"proof/{path}")):
        assert time.monotonic() < deadline, answer
        time.sleep(0.2)
    newest, decided = verify(genesis, answer["proof"])
    assert [key.hex() for key in newest["active"]] == [devnet.until("epochs")["items"][-1]["group_key"]]

    id, account = uuid.UUID(request["id"]).bytes, bytes.fromhex(request["account"])
    message, fate = decided[id[:6] + hashlib.sha256(id + account).digest()[:16]]
    signed = devnet.federation_id + account + id + request["amount"].to_bytes(8) + devnets.RECIPIENT_SCRIPT
    assert message == tagged("ledgerline/withdrawal/v1", signed)
    assert fate.items() <= devnet.until(f"withdrawals/{path}").items()
    print(f"proofs: one of {len(answer['proof']) // 2} bytes is as documented")
