"""Watches a pause, a rotation under load, and outages. Neither page is ever reloaded."""

import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

import policies
from devnet import Devnet
from watcher import Watcher, watching


def pause(watcher: Watcher, devnet: Devnet) -> None:
    watcher.sees("#brake", "Not paused.*nobody.*1,000.00000000 BTC in 24 h")
    voters = ["s1", "s2", "s3", "s4", "s5", "s6"]
    devnet.vote_to_pause(voters)
    watcher.sees("#brake", "Paused.*6 votes.*" + ", ".join(voters))
    watcher.sees("#verdict", "Withdrawals are paused.*Turned away")
    watcher.shoot("0-paused")
    devnet.vote_to_pause(voters, "--withdraw")
    watcher.sees("#brake", "Not paused")


def at_rest(watcher: Watcher, devnet: Devnet) -> None:
    watcher.sees("#freshness", "Live")
    watcher.sees("#address", devnet.until("status")["deposit_address"])
    watcher.sees("#keys", "5 more may fail")
    watcher.sees("#replica-margin", "1 more may fail")
    watcher.sees("#reserves", "Covered in full")
    no_memo = [{"script": "5120" + devnet.until("epochs")["items"][0]["group_key"], "amount": 1_250_000}]
    devnet.ledger("sim_pay", no_memo, True)
    watcher.sees("#held", "0.01250000 BTC.*no memo")
    watcher.sees("#waits", "99th percentile")
    watcher.shoot("1-at-rest")


def rotation(watcher: Watcher, devnet: Devnet) -> list[Any]:
    """Returns what the gateway said at the moments that pass too soon for a slow browser."""

    def moment(test: Callable[[Any], object]) -> Any:
        return devnet.until("overview", lambda it: it["known"]["status"]["rotation"] and test(it["known"]))

    # One member has died, and one of its replacements never comes up.
    devnet.signal(["s3", "s19"], signal.SIGKILL)
    watcher.sees("#keys", "4 more may fail")
    # A ceremony waits only for members that it needs, so one of those is late.
    with devnet.paused("s18"):
        devnet.custody("rotate", "--members", "s1,s2,s5-s19", "--min-ready", "16")
        waiting = moment(lambda it: sorted(it["ceremony"]["awaited"]) == ["s18", "s19"])
        # Nobody is listed before its time is up, so the ceremony is held until then.
        excluded = moment(lambda it: it["ceremony"]["excluded"])
    grace = moment(lambda it: it["status"]["rotation"]["phase"] == "grace")
    sweeping = moment(lambda it: it["status"]["sweeps"][0]["swept"]["count"] >= 1000)
    watcher.sees("#epochs", "Epoch 0.*retired.*Epoch 1.*active")
    watcher.sees("#rotation .headline", "No handover is under way")
    for page in watcher.pages.values():
        for handover in ["#epochs .track .busy", "#waits rect"]:
            assert page.evaluate("it => document.querySelector(it).getBoundingClientRect().width", handover) > 5
    watcher.sees("#address", devnet.until("epochs")["items"][1]["address"])
    return [waiting, excluded, grace, sweeping]


def passing_moments(watcher: Watcher, waiting: Any, excluded: Any, grace: Any, sweeping: Any) -> None:
    with watcher.told("overview", waiting):
        watcher.sees("#rotation .headline", "Waiting for s18, s19,")
        watcher.shoot("2-ceremony")
    with watcher.told("overview", excluded):
        watcher.sees("#rotation", "excluded: did not deal")
    with watcher.told("overview", grace):
        watcher.sees("#rotation [aria-current]", "grace")
    with watcher.told("overview", sweeping):
        watcher.sees("#rotation", r"Sweep of epoch 0.*[1-9],\d{3} settled")
        watcher.shoot("3-handover")


def look_up(watcher: Watcher, request: Any) -> None:
    watcher.look_up(request["id"])
    known = watcher.devnet.until(f"withdrawals/{request['account']}/{request['id']}", lambda it: it["txid"])
    watcher.sees("#found", f"settled.*{known['txid']}:{known['vout']}")
    watcher.shoot("4-retired")


def partial_lists(watcher: Watcher, request: Any) -> None:
    """An empty list means "none" only from a gateway that has both the past and the present."""
    watcher.look_up(request["account"])
    cases = [(0, True, "made no withdrawal"), (1200, True, "after position 1,200"), (0, False, "not caught up")]
    for history_after, caught_up, text in cases:
        answer = {"position": 2000, "caught_up": caught_up, "history_after": history_after, "items": [], "next": ""}
        with watcher.told("withdrawals", answer):
            watcher.sees("#found", text if text == "made no withdrawal" else f"^(?!.*made no withdrawal).*{text}")


def staleness(watcher: Watcher, devnet: Devnet) -> None:
    replicas, signers = ["b1", "b2", "b3", "b4"], ["s5", "s6", "s7", "s8", "s9"]
    for nodes, reason in [(replicas, "log stands still"), (["g1"], "does not answer"), (signers, "Too few signers")]:
        with devnet.paused(*nodes):
            watcher.sees("#headline", reason)
            watcher.sees("#stale", "Old data")
            watcher.sees("#found", "may be out of date")
            watcher.sees("#address", "Hidden")
            watcher.shoot(f"5-without-{nodes[0]}")
        watcher.sees("#freshness", "Live")


def check(devnet: Devnet, folder: Path) -> None:
    with watching(devnet, folder) as watcher:
        first = devnet.withdraw(devnet.request())
        pause(watcher, devnet)
        with devnet.load(rate=30):
            at_rest(watcher, devnet)
            moments = rotation(watcher, devnet)
        passing_moments(watcher, *moments)
        look_up(watcher, first)
        partial_lists(watcher, first)
        staleness(watcher, devnet)
        policies.check(watcher, devnet)
