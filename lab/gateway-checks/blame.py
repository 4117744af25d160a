"""Whom the dashboard, `status` and `may-leave` blame and let go, at 3-of-4. The log is as slow to miss a member as by default."""

import json
import re
import time
from pathlib import Path
from typing import Any

import devnet as devnets
from devnet import Devnet
from on_call import custody, mine
from watcher import Watcher, watching

GRACE_BLOCKS = 200
OPTIONS = ["--signers=4", "--spares=1", "--sponsors=0", "--coins=20"]
PARAMETERS = {"block_interval_ms": 500, "confirmation_depth": 2, "grace_blocks": GRACE_BLOCKS, "pool_coins": 20}
RECORD_VERDICTS = """() => {
    window.verdicts = new Set();
    const note = () => ["signer-margin", "replica-margin", "diagnosis", "alarms"]
        .forEach(id => verdicts.add(document.getElementById(id).textContent));
    new MutationObserver(note).observe(document.body, { childList: true, characterData: true, subtree: true });
}"""


def may_leave(devnet: Devnet, *words: str) -> Any:
    return json.loads(custody(devnet, "may-leave", *words, "--json", "--gateway", devnet.gateway, may_fail=True) or "{}")


def nobody_may_leave_beside_a_signer_that_has_just_died(watcher: Watcher, devnet: Devnet) -> None:
    devnets.eventually(lambda: may_leave(devnet, "--briefly", "s3"), lambda it: it.get("may_leave"))
    devnet.kill("s4")
    answer = devnets.eventually(lambda: may_leave(devnet, "--briefly", "s3"), bool)
    assert not answer["may_leave"], answer
    watcher.sees("#switch-off", "s1, s2, s3Must stay on")
    devnet.start("s4")
    # Its first report may rightly say that it cannot sign yet, and until that comes the one from before its death stands.
    started = time.monotonic()

    def is_back(members: Any) -> bool:
        s4 = next(it for it in members["items"] if it["name"] == "s4")
        return bool(s4["able"]) and not s4.get("trouble") and s4["last_report_age_ms"] / 1000 + 2 < time.monotonic() - started

    devnets.eventually(lambda: devnet.get("members"), is_back)


def only_the_dead_are_called_missing(watcher: Watcher, devnet: Devnet) -> None:
    page = watcher.pages["desktop"]
    page.evaluate(RECORD_VERDICTS)
    devnet.kill("s1", "s2")
    shown: list[str] = []

    def members() -> Any:
        shown.extend(alarm["message"] for alarm in devnet.get("alarms")["items"])
        return devnet.get("members")

    devnets.eventually(members, lambda it: sum(one["present"] for one in it["items"]) == 2)
    watcher.sees("#verdict", r"Act now.*Absent: s1, s2\..*1 too fewMissing: s1, s2\.")
    shown += page.evaluate("[...verdicts]")
    assert not any(re.search(r"(Missing:|Absent:|lacks|cannot sign:) (s\d, )*s[34]", it) for it in shown), shown
    for name in ["s1", "s2"]:
        devnet.start(name)


def await_every_link(devnet: Devnet) -> None:
    """A signer that has just started may rightly report missing links. The gateway shows those that stand for some seconds."""
    started = doubted = time.monotonic()

    def calm_s() -> float:
        nonlocal doubted
        items, now = devnet.get("members")["items"], time.monotonic()
        signers = [it for it in items if it["name"] in ("s1", "s2", "s3", "s4")]
        if any(it["no_link_from"] or it["trouble"] or it["last_report_age_ms"] / 1000 + 2 > now - started for it in signers):
            doubted = now
        return now - doubted

    devnets.eventually(calm_s, lambda it: it > 4)


def a_death_marks_no_survivor(watcher: Watcher, devnet: Devnet) -> None:
    await_every_link(devnet)
    devnet.kill("s4")
    marked: set[tuple[str, str]] = set()

    def members() -> Any:
        items = devnet.get("members")["items"]
        marked.update((it["name"], str(it["problem"])) for it in items if it["no_link_from"])
        return {it["name"]: it["trouble"] for it in items}

    devnets.eventually(members, lambda it: it["s4"] == "absent")
    assert not marked, marked
    devnet.start("s4")


def a_second_death_freezes_the_key_and_the_outage_outlasts_the_gateway(watcher: Watcher, devnet: Devnet) -> None:
    devnet.kill("s4")
    watcher.sees("#verdict", "cannot stand another failure: it lacks s4")
    devnet.kill("s3")
    watcher.sees("#alarms .alarm.bad", r"Epoch 0 cannot sign: it lacks s3, s4\.")
    watcher.sees_no("#alarms", "cannot stand another failure")
    watcher.shoot("key-frozen")

    def outage_s(overview: Any) -> int:
        found = re.search(r"confirmed no block for (\d+) s", overview["health"]["cause"])
        return int(found[1]) if found else 0

    before = outage_s(devnets.eventually(lambda: devnet.get("overview"), lambda it: outage_s(it) >= 20))
    devnet.kill("g1")
    devnet.start("g1")
    after = devnets.eventually(lambda: devnet.get("overview"), outage_s)
    assert outage_s(after) >= before and "answer" not in after["health"]["cause"], after["health"]
    watcher.sees("#verdict", r"no block for ([2-9]\d|\d{3,}) s.*Absent: s3, s4\.")
    for name in ["s3", "s4"]:
        devnet.start(name)


def dead_bitcoin_nodes_are_named_and_not_their_signers(watcher: Watcher, devnet: Devnet) -> None:
    devnet.kill("ledger")
    causes = "These run, but their Bitcoin nodes are down[^:]*: s1, s2, s3, s4.*see to the Bitcoin nodes"
    watcher.sees("#verdict", f"{causes}.*Running, but cannot sign: s1, s2, s3, s4")
    watcher.sees_no("#verdict", "Missing|start those signers")
    watcher.sees("#signers", "s1cannot sign[^.]*Its Bitcoin node")
    watcher.shoot("no-bitcoin-nodes")
    assert "CANNOT SIGN: its Bitcoin node" in custody(devnet, "status", "--gateway", devnet.gateway, may_fail=True)
    devnet.start("ledger")


def members_are_needed_until_their_last_key_is_handed_on(watcher: Watcher, devnet: Devnet) -> None:
    devnet.ledger("sim_mining", 0)
    devnet.custody("rotate", "--members", "s2-s5")
    watcher.sees("#switch-off", "s1May restart[^.]*until epoch 0 retires")
    watcher.sees("#switch-off", "s2, s3, s4May restart[^.]*until epoch 1 retires")
    devnet.ledger("sim_mining", PARAMETERS["block_interval_ms"])
    devnet.until("status", lambda it: not any(it["sweeps"][0][coins]["count"] for coins in ["remaining", "in_flight"]))
    mine(devnet, GRACE_BLOCKS)
    watcher.sees("#rotation [aria-current]", "retired")
    watcher.sees("#switch-off", "^s1May switch off for good")
    watcher.sees("#rotation", "No handover is under way")
    watcher.shoot("retired")


def no_key_is_destroyed_that_the_next_try_needs(watcher: Watcher, devnet: Devnet) -> None:
    devnet.custody("renew", "--members", "s1")
    # That has started a process of its own.
    devnet.restarted.pop("s1", None)
    devnet.kill("s1")
    devnet.custody("rotate", "--members", "s1-s4", "--min-ready", "4")
    watcher.sees("#verdict", "The last ceremony aborted.*It lacked: s1")
    watcher.sees("#switch-off", "^(?!.*Destroy).*s1May restart[^.]*The last ceremony aborted")
    assert not devnets.eventually(lambda: may_leave(devnet, "s1"), bool)["may_leave"]


SCENES = [
    nobody_may_leave_beside_a_signer_that_has_just_died,
    only_the_dead_are_called_missing,
    a_death_marks_no_survivor,
    a_second_death_freezes_the_key_and_the_outage_outlasts_the_gateway,
    dead_bitcoin_nodes_are_named_and_not_their_signers,
    members_are_needed_until_their_last_key_is_handed_on,
    no_key_is_destroyed_that_the_next_try_needs,
]


def check(binary: Path, folder: Path) -> None:
    options = [*OPTIONS, *(f"--set={name}={value}" for name, value in PARAMETERS.items())]
    with devnets.running(binary, *options) as devnet, watching(devnet, folder) as watcher:
        for scene in SCENES:
            watcher.sees("#verdict", "Healthy.*All 4 can sign")
            scene(watcher, devnet)
