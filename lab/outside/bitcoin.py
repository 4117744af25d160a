"""Bitcoin's bytes, written from the BIPs: transactions, blocks, addresses and taproot signatures."""

import hashlib
from dataclasses import dataclass
from functools import cache

from coincurve import PublicKeyXOnly


def sha256(data):
    return hashlib.sha256(data).digest()


def tagged(tag, data):
    return sha256(sha256(tag.encode()) * 2 + data)


def display_hash(data):
    return sha256(sha256(data))[::-1].hex()


@cache
def verifies(key, message, signature):
    try:
        return PublicKeyXOnly(key).verify(signature, message)
    except ValueError:
        return False


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        if self.at + count > len(self.data):
            raise ValueError("cut short")
        self.at += count
        return self.data[self.at - count : self.at]

    def rest(self):
        return self.take(len(self.data) - self.at)

    def done(self):
        return self.at == len(self.data)

    def number(self, size, order="big"):
        return int.from_bytes(self.take(size), order)

    def compact(self):
        first = self.number(1)
        return first if first < 253 else self.number(2 << (first - 253), "little")

    def leb128(self):
        value = shift = 0
        while (byte := self.number(1)) & 128:
            value, shift = value | (byte & 127) << shift, shift + 7
        return value | byte << shift


@dataclass(frozen=True)
class Transaction:
    txid: str
    version: bytes
    inputs: list  # (txid, vout)
    sequences: bytes
    outputs: list  # (amount, script)
    witnesses: list
    lock_time: bytes
    vbytes: int

    def is_coinbase(self):
        return self.inputs[0][0] == "00" * 32

    def sighashes(self, spent):
        """BIP 341: each input's message, for the key path and the default hash type."""
        parts = [
            b"".join(bytes.fromhex(txid)[::-1] + vout.to_bytes(4, "little") for txid, vout in self.inputs),
            b"".join(amount.to_bytes(8, "little") for amount, _ in spent),
            b"".join(push(script) for _, script in spent),
            self.sequences,
            b"".join(amount.to_bytes(8, "little") + push(script) for amount, script in self.outputs),
        ]
        common = b"\0\0" + self.version + self.lock_time + b"".join(map(sha256, parts)) + b"\0"
        return [tagged("TapSighash", common + index.to_bytes(4, "little")) for index in range(len(spent))]


def push(data):
    return bytes([len(data)]) + data


def read_transaction(reader):
    first, version = reader.at, reader.take(4)
    segwit = reader.data[reader.at] == 0
    reader.take(2 if segwit else 0)
    start, inputs, sequences = reader.at, [], b""
    for _ in range(reader.compact()):
        inputs.append((reader.take(32)[::-1].hex(), reader.number(4, "little")))
        reader.take(reader.compact())
        sequences += reader.take(4)
    outputs = [(reader.number(8, "little"), reader.take(reader.compact())) for _ in range(reader.compact())]
    body = reader.data[start : reader.at]
    witnesses = [[reader.take(reader.compact()) for _ in range(reader.compact())] if segwit else [] for _ in inputs]
    lock_time = reader.take(4)
    txid = display_hash(version + body + lock_time)
    weight = 3 * (8 + len(body)) + reader.at - first
    return Transaction(txid, version, inputs, sequences, outputs, witnesses, lock_time, (weight + 3) // 4)


@cache
def transaction(text):
    return read_transaction(Reader(bytes.fromhex(text)))


@cache
def block(text):
    """A block's hash and transactions."""
    reader = Reader(bytes.fromhex(text))
    return display_hash(reader.take(80)), [read_transaction(reader) for _ in range(reader.compact())]


def taproot_script(key):
    return b"\x51\x20" + key


def segwit_address(version, program, prefix="bcrt"):
    return bech32(prefix, [version], program)


def bech32(prefix, version, program):
    """`version` is a list of one, or empty for an account. All but version 0 get the checksum of bech32m."""
    bits = "".join(f"{byte:08b}" for byte in program)
    data = version + [int(bits[at : at + 5].ljust(5, "0"), 2) for at in range(0, len(bits), 5)]
    check = 1
    for value in [ord(c) >> 5 for c in prefix] + [0] + [ord(c) & 31 for c in prefix] + data + [0] * 6:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ value
        for bit, generator in enumerate([0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]):
            check ^= generator * (top >> bit & 1)
    check ^= 1 if version == [0] else 0x2BC830A3
    data += [check >> 5 * (5 - place) & 31 for place in range(6)]
    return prefix + "1" + "".join("qpzry9x8gf2tvdw0s3jn54khce6mua7l"[value] for value in data)


def base58_address(payload):
    number, text = int.from_bytes(payload + sha256(sha256(payload))[:4]), ""
    while number:
        number, digit = divmod(number, 58)
        text = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"[digit] + text
    return text


def random_destination(rng):
    """A regtest address of one of the five standard types, its script, and the least amount that is not dust."""
    short, long = rng.randbytes(20), rng.randbytes(32)
    return rng.choice(
        [
            (base58_address(b"\x6f" + short), b"\x76\xa9\x14" + short + b"\x88\xac", 546),
            (base58_address(b"\xc4" + short), b"\xa9\x14" + short + b"\x87", 540),
            (segwit_address(0, short), b"\x00\x14" + short, 294),
            (segwit_address(0, long), b"\x00\x20" + long, 330),
            (segwit_address(1, long), taproot_script(long), 330),
        ]
    )
