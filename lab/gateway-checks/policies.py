"""Guards an account by the documents alone, as a client in another language would, and looks at it on the dashboard."""

import random
import time
import uuid
from typing import Any

import devnet as devnets
from coincurve import PrivateKey
from devnet import Devnet
from proofs import tagged, verify
from watcher import Watcher

DELAY_S = 3_600


def leb128(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + leb128(number >> 7)


def public(key: PrivateKey) -> str:
    return str(key.public_key_xonly.format().hex())


def key_list(keys: list[str]) -> bytes:
    return leb128(len(keys)) + bytes.fromhex("".join(keys))


def encode_control(control: Any) -> bytes:
    if control == "freeze":
        return b"\1"
    it = control["policy"]
    numbers = bytes([it["quorum"]]) + leb128(it["delay_s"]) + leb128(it["daily_limit"])
    return b"\0" + bytes.fromhex(it["spender"]) + key_list(it["approvers"]) + numbers


def send(devnet: Devnet, account: str, signers: list[PrivateKey], amount: int = 0, **terms: Any) -> Any:
    """The first answer that is not about the gateway's own state."""
    lead_ms = 1_000 * DELAY_S * terms.get("approved", False)
    terms["signers"] = [public(key) for key in signers]
    ending = random.getrandbits(14) << 48 | int(terms["signers"][0][:12], 16)
    id = uuid.UUID(int=time.time_ns() // 10**6 + lead_ms << 80 | 7 << 76 | 2 << 62 | ending)
    encoded = b"\1" + leb128(terms["order"]) if "order" in terms else b"\0"
    encoded += bytes([terms.get("includes_fee", False)]) + key_list(terms["signers"])
    encoded += bytes([terms.get("approved", False)])
    encoded += b"\1" + encode_control(terms["control"]) if "control" in terms else b"\0"
    encoded += leb128(terms.get("priority_fee", 0)) + (b"" if "control" in terms else devnets.RECIPIENT_SCRIPT)
    federation = bytes.fromhex(devnet.manifest()["federation_id"])
    signed = federation + bytes.fromhex(account) + id.bytes + amount.to_bytes(8) + (9_000).to_bytes(8) + encoded
    first, *others = [key.sign_schnorr(tagged("ledgerline/withdrawal/v3", signed)).hex() for key in signers]
    path, address = ("controls", "") if "control" in terms else ("withdrawals", devnets.RECIPIENT)
    body = {"account": account, "id": str(id), "address": address, "amount": amount, "max_fee": 9_000, "terms": terms}
    body |= {"signature": first, "cosignatures": dict(zip(terms["signers"][1:], others, strict=True))}
    return devnets.eventually(
        lambda: devnets.call(f"{devnet.gateway}/v1/{path}", body),
        lambda answer: answer["status"] != 503 or answer["code"] == "delayed",
    )


def prove_a_deposit(devnet: Devnet, account: str) -> None:
    coin = {"script": "5120" + devnet.until("epochs")["items"][-1]["group_key"], "amount": 5_000_000}
    txid = devnet.ledger("sim_pay", [coin, {"script": "6a234c4c01" + account, "amount": 0}], True)["txid"]
    answer = devnet.until(f"proof/deposits/{txid}/0")
    _, decided = verify((devnet.folder / "net/genesis.toml").read_bytes(), answer["proof"])
    deposit = b"\x20" + bytes.fromhex(txid)[::-1] + leb128(0)
    credit = deposit + bytes.fromhex(account) + leb128(0) + leb128(5_000_000) + leb128(answer["credit"]["position"])
    message, _ = decided[bytes(6) + tagged("custody/deposit/v1", deposit)[:16]]
    assert message == tagged("custody/credit/v1", credit)


def check(watcher: Watcher, devnet: Devnet) -> None:
    own, spender, *approvers = (PrivateKey() for _ in range(5))
    account = public(own)
    prove_a_deposit(devnet, account)
    policy = {"spender": public(spender), "approvers": [public(key) for key in approvers], "quorum": 2}
    policy |= {"delay_s": DELAY_S, "daily_limit": 100_000}
    assert send(devnet, account, [own], control={"policy": policy})["status"] == "accepted"
    paid = send(devnet, account, [spender], 30_000, order=300, includes_fee=True)
    assert send(devnet, account, [spender], 40_000, order=300)["first"] == paid["id"]
    assert send(devnet, account, approvers[:2], 2_000_000, approved=True)["code"] == "delayed"
    watcher.look_up(account)
    watcher.sees("#found", f"1 announced.*{public(spender)}.*300 to 300.*payment of 0.02000000 BTC.*announcement")
    assert send(devnet, account, approvers[2:], control="freeze")["status"] == "accepted"
    watcher.sees("#found", "frozen.*stopped its payments")
    devnet.vote_to_pause(["s1", "s2", "s5", "s6", "s7", "s8"], "--account", account)
    watcher.sees("#brake", f"Not paused.*Paused by name: {account[:8]}")
    watcher.shoot("6-frozen")
