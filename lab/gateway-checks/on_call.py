"""What a custodian on call must learn from the dashboard. Each trouble is real, and lasts until both pages have shown it."""

import json
import shutil
import subprocess
from functools import partial
from pathlib import Path
from typing import Any

import devnet as devnets
from coincurve import PrivateKey
from devnet import Devnet
from playwright.sync_api import Route, expect
from watcher import SCREENS, Watcher, watching

BLOCK_MS, DEPTH, GRACE_BLOCKS = 500, 2, 100
PARAMETERS = {
    "block_interval_ms": BLOCK_MS,
    "confirmation_depth": DEPTH,
    "grace_blocks": GRACE_BLOCKS,
    "presence_ms": 5000,
    "pool_coins": 50,
    "reorg_memory_blocks": 1000,
    "sweep_patience_blocks": 100_000,
}
# A fee rate, and the share of each block that pays it. `max_fee_rate` is 500.
CALM, DEAR, BEYOND_THE_BOUND = (1, 0), (50, 0.6), (600, 1)
RECORD_LOOK_UPS = """() => {
    const found = document.getElementById("found");
    window.everShown = found.textContent;
    new MutationObserver(() => (window.everShown += found.textContent))
        .observe(found, { childList: true, characterData: true, subtree: true });
}"""


def custody(devnet: Devnet, *words: str, may_fail: bool = False) -> str:
    run = subprocess.run([devnet.binary, *words], cwd=devnet.folder / "net", capture_output=True, text=True, check=False)
    assert may_fail or run.returncode == 0, run
    return run.stdout


def vote(devnet: Devnet, voters: int, action: str, *options: str) -> None:
    motion = f"{action}.motion"
    for earlier in (devnet.folder / "net").glob(f"{action}.*"):
        earlier.unlink()
    id = json.loads(custody(devnet, "motion", "new", action, *options, "--out", motion, "--json"))["id"]
    for voter in range(1, voters + 1):
        key = ["--key", f"custodians/s{voter}.key", "--passphrase-file", "custodians/passphrase"]
        custody(devnet, "motion", "approve", motion, "--id", id, *key, "--out", f"{action}.{voter}")
    custody(devnet, "motion", "submit", *(f"{action}.{voter}" for voter in range(1, voters + 1)))


def deposit(devnet: Devnet, outputs: int) -> tuple[str, str]:
    """Pays a new account so many small coins. Returns the account and the txid."""
    account = PrivateKey().public_key_xonly.format().hex()
    return account, pay(devnet, account, [200_000] * outputs)


def pay(devnet: Devnet, account: str, amounts: list[int], epoch: int = -1) -> str:
    script = "5120" + devnet.until("epochs")["items"][epoch]["group_key"]
    memo = {"script": "6a234c4c01" + account, "amount": 0}
    return devnet.ledger("sim_pay", [*({"script": script, "amount": it} for it in amounts), memo], True)["txid"]


def withdrawal(devnet: Devnet, status: str) -> Any:
    request = devnet.withdraw(devnet.request())
    return devnet.until(f"withdrawals/{request['account']}/{request['id']}", lambda it: it["status"] == status)


def mine(devnet: Devnet, blocks: int) -> None:
    devnet.ledger("generatetoaddress", blocks, devnets.RECIPIENT)


def the_first_screen_has_a_verdict_and_a_margin(watcher: Watcher, devnet: Devnet) -> None:
    watcher.sees("#verdict", "Healthy.*no alarm.*Accepted.*2 more may failAll 7 can sign; it takes 5")
    watcher.sees("#figures", "needs any 5 of its 7 signers")
    watcher.shoot("healthy")
    with devnet.paused("s7"):
        watcher.sees("#verdict", "Needs attention.*lacks s7.*start those signers.*Accepted.*1 more may failMissing: s7")
        watcher.sees("#switch-off", "s1, s2, s3, s4, s5, s6May restart")
        watcher.sees_no("#verdict", "Switch off no")
        for name, page in watcher.pages.items():
            bottom = page.evaluate("document.getElementById('verdict').getBoundingClientRect().bottom")
            assert bottom <= SCREENS[name]["viewport"]["height"], f"the verdict needs scrolling on the {name}"
        words = ["warning: Signers are missing", "Epoch 0 lacks s7.", "start those signers"]
        status = partial(custody, devnet, "status", "--gateway", devnet.gateway, may_fail=True)
        devnets.eventually(status, lambda said: all(it in said for it in words))
        watcher.shoot("one-signer-down")
        with devnet.paused("s5", "s6"):
            watcher.sees("#verdict", "Act now.*Absent: s5, s6, s7.*Start the missing signers.*Turned away.*1 too few")
            watcher.sees("#signers", "s5missing")
            watcher.sees("#switch-off", "^Nobody")
            watcher.shoot("three-signers-down")
            watcher.look_up(devnets.RECIPIENT)
            watcher.sees("#found", "^This gateway cannot look that up now")
            nothing_unconfirmed_is_shown(devnet)
    watcher.sees("#headline", "Members want to pause")
    devnet.vote_to_pause(["s1"], "--withdraw")


def nothing_unconfirmed_is_shown(devnet: Devnet) -> None:
    devnet.vote_to_pause(["s1"])
    devnets.eventually(lambda: devnet.get("alarms"), lambda it: "pause_wanted" in str(it))
    overview = devnet.get("overview")
    assert "pause_wanted" not in str(overview) and not overview["known"]["status"]["pause"]["votes"], overview


def those_that_wait_for_a_threshold_count_and_are_never_missing(watcher: Watcher, devnet: Devnet) -> None:
    names = [f"s{number}" for number in range(1, 8)]
    devnet.kill(*names)
    devnets.eventually(lambda: devnet.get("members"), lambda it: not any(one["present"] for one in it["items"]))
    for name in names[:4]:
        devnet.start(name)
    watcher.sees("#signer-margin", r"1 too fewMissing: s5, s6, s7\.")
    devnet.start("s5")

    def health() -> Any:
        it = devnet.get("overview")["health"]
        assert set(it["missing_signers"]) - set(it["unable_signers"]) <= set(names[4:]), it
        return it

    devnets.eventually(health, lambda it: it["signer_margin"] == 0)
    for name in names[5:]:
        devnet.start(name)


def a_credited_deposit_is_found_and_leads_to_a_statement(watcher: Watcher, devnet: Devnet) -> None:
    account, txid = deposit(devnet, 12)
    watcher.look_up(f"{txid}:11")
    watcher.sees("#found", f"^(?!.*{txid}:(?!11)).*{txid}:11")
    watcher.look_up(f"{txid}:99")
    watcher.sees("#found", "^Nothing was found")
    watcher.look_up(f"{txid}:0")
    watcher.sees("#found", f"Deposit of 0.00200000 BTCcredited.*{txid}:0.*{account}")
    for page in watcher.pages.values():
        # Past "Close" and the output. The focus must outlast a refresh.
        for _ in range(3):
            page.keyboard.press("Tab")
        for _ in range(2):
            page.wait_for_event("request", lambda it: "/v1/search" in it.url)
        page.keyboard.press("Enter")
    watcher.sees("#found", r"Account with 0.02400000 BTC.*made no withdrawal.*from 0.00000000 to 0.02000000.*\+0.00200000")
    watcher.shoot("statement")
    for page in watcher.pages.values():
        page.get_by_role("link", name="Later lines").press("Enter")
    watcher.sees("#found", "from 0.02000000 to 0.02400000")
    for page in watcher.pages.values():
        page.get_by_label("From (UTC)").fill("2999-01-01")
        page.get_by_role("button", name="Show these days").press("Enter")
    watcher.sees("#found", "no lines here. The balance stayed at 0.02400000 BTC")


def an_account_shows_all_that_it_has_and_no_empty_page(watcher: Watcher, devnet: Devnet) -> None:
    account, _ = deposit(devnet, 10)
    watcher.look_up(account)
    watcher.sees("#found", "from 0.00000000 to 0.02000000")
    watcher.sees_no("#found", "Later lines")

    key = PrivateKey()
    account = key.public_key_xonly.format().hex()
    pay(devnet, account, [2_000_000])
    devnet.until(f"accounts/{account}", lambda it: it["balance"])
    oldest, *_ = [devnet.withdraw(devnet.request(key, 10_000)) for _ in range(4)]
    watcher.look_up(account)
    watcher.sees("#found", f"^(?!.*Id{oldest['id']}).*Older withdrawals")
    for page in watcher.pages.values():
        page.get_by_role("link", name="Older withdrawals").press("Enter")
    watcher.sees("#found", f"Id{oldest['id']}")


def a_held_deposit_shows_under_its_account(watcher: Watcher, devnet: Devnet) -> None:
    """It is the last scene, since the alarm stays."""
    account = PrivateKey().public_key_xonly.format().hex()
    txid = pay(devnet, account, [200_000], epoch=0)
    watcher.look_up(account)
    watcher.sees("#found", f"^Held and orphaned deposits.*held.*{txid}:0")


def only_the_last_question_is_answered(watcher: Watcher, devnet: Devnet) -> None:
    first, (second, _) = devnet.withdraw(devnet.request()), deposit(devnet, 1)
    watcher.look_up(first["account"])
    watcher.sees("#found", first["id"])
    watcher.look_up("  ")
    held: list[Route] = []
    for page in watcher.pages.values():
        expect(page.locator("#found")).to_be_empty()
        page.route(f"**/v1/accounts/{first['account']}/statement*", lambda route: held.append(route))
    watcher.look_up(first["account"])
    # Routes are served only during a call to the browser.
    devnets.eventually(watcher.pages["phone"].title, lambda _: len({it.request.frame for it in held}) == len(SCREENS))
    watcher.look_up(second)
    for page in watcher.pages.values():
        page.evaluate(RECORD_LOOK_UPS)
    watcher.sees("#found", second)
    for route in held:
        route.continue_()
    for page in watcher.pages.values():
        for _ in range(2):
            page.wait_for_event("response", lambda it: "/v1/search" in it.url)
        shown = page.evaluate("everShown")
        assert second in shown and first["account"] not in shown, shown


def what_users_write_stays_text(watcher: Watcher, devnet: Devnet) -> None:
    markup = '<img src="x"><b>bold</b>&q=../status#'
    watcher.look_up(markup)
    watcher.sees("#found", "no whole txid, account, request id or address")
    # No card can have such a name, so it is put into a real answer.
    renamed = json.dumps(devnet.until("overview")).replace('"s1"', json.dumps(markup))
    with watcher.told("overview", json.loads(renamed)):
        watcher.sees("#signers", markup)
        watcher.sees("#switch-off", markup)
        assert not any(page.locator("main img").count() for page in watcher.pages.values())


def high_fees_turn_requests_away_and_a_stuck_payout_fits_a_phone(watcher: Watcher, devnet: Devnet) -> None:
    watcher.sees("#sponsors", "p1 ready100.00000000 BTC")
    devnet.ledger("sim_mining", 0)
    txid = withdrawal(devnet, "broadcast")["txid"]
    with devnet.paused("p1"):
        devnet.ledger("sim_fee_market", *BEYOND_THE_BOUND)
        devnet.ledger("sim_mining", BLOCK_MS)
        watcher.sees("#verdict", "Fees are too high.*asks 600 sat/vB.*amend max_fee_rate.*Turned away")
        watcher.sees("#sponsors", "^p1 does not answerIts wallet is unknown")
        watcher.sees("#alarms", f"not being mined.*{txid[:8]}")
        for page in watcher.pages.values():
            page.locator("#stuck").get_by_role("link", name=txid).press("Enter")
        watcher.sees("#found", f"Withdrawal.*{txid}")
        watcher.shoot("stuck")
        devnet.ledger("sim_fee_market", *CALM)
        watcher.sees("#verdict", "No sponsor is ready.*Accepted")


def a_withdrawal_follows_a_deep_reorganisation(watcher: Watcher, devnet: Devnet) -> None:
    paid = withdrawal(devnet, "settled")
    # These are refused, and fill the first page of its account.
    key = next(it for it in devnet.accounts if it.public_key_xonly.format().hex() == paid["account"])
    for _ in range(3):
        assert devnets.call(f"{devnet.gateway}/v1/withdrawals", devnet.request(key, 10**12))["status"] == 422
    watcher.look_up(paid["id"])
    watcher.sees("#found .pill", "settled")
    # The new chain has no room for the payout.
    devnet.ledger("sim_fee_market", *BEYOND_THE_BOUND)
    devnet.ledger("invalidateblock", devnet.ledger("getblockhash", paid["height"]))
    watcher.sees("#found .pill", "in doubt")
    watcher.sees("#verdict", "Halted.*motion new resume.*Turned away")
    watcher.sees("#address", "^Do not pay(?!.*bcrt1)")
    watcher.shoot("halted")
    vote(devnet, 5, "resume", "--height", str(paid["height"] - 1))
    watcher.sees("#found", "orphaned.*It is unpaid")
    watcher.sees("#figures", "1 unpaid since a reorganisation")
    watcher.sees("#reserves", "has undone 1 payment")
    watcher.look_up(paid["account"])
    watcher.sees("#found", f"Unpaid since a reorganisation.*orphaned.*Id{paid['id']}.*Newest withdrawals")
    watcher.look_up(paid["id"])
    devnet.ledger("sim_fee_market", *CALM)
    watcher.sees("#found .pill", "settled")
    watcher.sees("#address", "bcrt1")
    watcher.look_up(paid["txid"])
    watcher.sees("#found", "first settledundone")


def a_lost_deposit_is_named_and_marked_under_its_account(watcher: Watcher, devnet: Devnet) -> None:
    account, txid = deposit(devnet, 1)
    height = devnet.until(f"deposits?txid={txid}", lambda it: it["items"])["items"][0]["height"]
    # The new chain has no room for it.
    devnet.ledger("sim_fee_market", *BEYOND_THE_BOUND)
    devnet.ledger("invalidateblock", devnet.ledger("getblockhash", height))
    watcher.sees("#verdict", "Halted")
    watcher.look_up(account)
    watcher.sees("#found", "Its deposits are in doubt")
    vote(devnet, 5, "resume", "--height", str(height - 1))
    watcher.sees("main", f"Lost deposits: {txid[:8]}")
    watcher.look_up(account)
    watcher.sees("#found", f"Held and orphaned deposits.*orphaned.*{txid}:0")
    watcher.shoot("lost-deposit")
    devnet.ledger("sim_fee_market", *CALM)


def abandoned_deposits_leave_the_verdict(watcher: Watcher, devnet: Devnet) -> None:
    """It follows all other scenes, and takes the three votes of their last committee."""
    script = "5120" + devnet.until("epochs")["items"][-1]["group_key"]
    lost = [deposit(devnet, 1)[1], devnet.ledger("sim_pay", [{"script": script, "amount": 70_000}], True)["txid"]]
    height = min(devnet.until(f"deposits?txid={txid}", lambda it: it["items"])["items"][0]["height"] for txid in lost)
    devnet.ledger("sim_mining", 0)
    devnet.ledger("invalidateblock", devnet.ledger("getblockhash", height))
    devnet.ledger("sim_evict", lost)
    devnet.ledger("sim_mining", BLOCK_MS)
    watcher.sees("#verdict", "Halted")
    vote(devnet, 3, "resume", "--height", str(height - 1))
    watcher.sees("#verdict", r"Act now.*Missing with them: 200000 sat\. Held deposits of 70000 sat are lost too")
    funding = devnet.ledger("sim_pay", [{"script": script, "amount": 300_000}, {"script": "6a034c4c00", "amount": 0}], True)["txid"]
    watcher.look_up(funding)
    watcher.sees("#found", "reserve funded.*Amount0.00300000 BTC")
    for txid in lost:
        vote(devnet, 3, "abandon", txid)
    watcher.sees_no("main", "Act now|lost blocks")


def a_proposal_is_no_handover(watcher: Watcher, devnet: Devnet) -> None:
    vote(devnet, 1, "rotate", "--remove", "s7")
    watcher.sees("#rotation", "^A rotation is proposed.*removing s7.*1 of 5 approvals")
    watcher.sees_no("#rotation", "Handing over|dealing|Ceremony")
    watcher.shoot("proposal")


def leavers_may_switch_off_after_the_sweep_and_the_bequest(watcher: Watcher, devnet: Devnet) -> None:
    account, _ = deposit(devnet, 20)
    devnet.until(f"accounts/{account}", lambda it: it["balance"])
    devnet.ledger("sim_fee_market", *DEAR)
    devnet.until("status", lambda it: it["fee_rate"] == DEAR[0])
    # From here on blocks come only for the sweep, so the grace window stays open.
    devnet.ledger("sim_mining", 0)
    devnet.custody("rotate", "--members", "s1-s4")
    watcher.sees("#rotation", "Handing over to epoch 1.*waits for cheaper fees.*Small coins wait.*until block 100,")
    watcher.sees("#rotation [aria-current]", "grace")
    watcher.sees("#switch-off", "^(?!.*for good).*s5, s6, s7May restart[^.]*It is needed until epoch 0 retires")
    watcher.shoot("sweep-waits")

    def is_swept(status: Any) -> bool:
        if devnet.ledger("getrawmempool"):
            mine(devnet, 1)
            for _ in range(DEPTH - 1):
                devnet.ledger("generateblock", devnets.RECIPIENT, [])
        return not any(status["sweeps"][0][coins]["count"] for coins in ["remaining", "in_flight"])

    devnet.ledger("sim_fee_market", *CALM)
    mine(devnet, 1)
    devnet.until("status", is_swept)
    leavers = ["s5", "s6", "s7"]
    with devnet.paused(*leavers):
        mine(devnet, GRACE_BLOCKS)
        devnet.ledger("sim_mining", BLOCK_MS)
        watcher.sees("#epochs", "retiredIts key is not yet inherited")
        watcher.sees("#switch-off", "^(?!.*for good).*has yet to inherit")
        watcher.sees("#signers", "s7(awaited|absent)has yet to hand on epoch 0")
        watcher.sees("#rotation", "^Epoch 0 has retired.*must keep running")
        watcher.sees("#rotation [aria-current]", "retired")
    watcher.sees("#epochs", "Its key is inherited by epoch 1")
    devnet.kill(*leavers)
    devnet.until("members", lambda it: not any(one["present"] for one in it["items"] if one["name"] in leavers))
    for page in watcher.pages.values():
        page.reload()
    watcher.sees("#switch-off", "^s5, s6, s7May switch off for goodNo key needs it any more. Destroy its key file")
    watcher.shoot("handed-over")


def a_stalled_log_shows_its_cause_and_outlasts_the_gateway(watcher: Watcher, devnet: Devnet) -> None:
    def sees_old_state(viewer: Watcher, silent: str) -> None:
        viewer.sees("#verdict", f"Act now The log stands still.*No answer from: {silent}.*Start the replicas.*Turned away")
        viewer.sees("#stale", "Old data. The last known state is from")
        viewer.sees("#figures", "Epoch 1")
        viewer.sees("#address", "Hidden")

    with devnet.paused("b3", "b4"):
        sees_old_state(watcher, "b3, b4")
        devnet.kill("g1")
        watcher.sees("#verdict", "Unknown This gateway does not answer.*New requestsUnknown.*SignersUnknown")
        devnet.start("g1")
        with watcher.newcomer() as newcomer:
            sees_old_state(newcomer, "b3, b4")
            newcomer.shoot("restarted-in-a-stall")
        # Now the gateway can learn nothing, and only a browser that was there before has a state.
        with devnet.paused("b1", "b2"):
            devnet.kill("g1")
            shutil.rmtree(devnet.folder / "net/g1/data")
            devnet.start("g1")
            for page in watcher.pages.values():
                page.reload()
            sees_old_state(watcher, "b1, b2, b3, b4")
            with watcher.newcomer() as newcomer:
                newcomer.sees("#headline", "The log stands still")
                newcomer.sees("#stale", "No state is known")
                newcomer.shoot("nothing-known")


SCENES = [
    the_first_screen_has_a_verdict_and_a_margin,
    those_that_wait_for_a_threshold_count_and_are_never_missing,
    a_credited_deposit_is_found_and_leads_to_a_statement,
    an_account_shows_all_that_it_has_and_no_empty_page,
    only_the_last_question_is_answered,
    what_users_write_stays_text,
    high_fees_turn_requests_away_and_a_stuck_payout_fits_a_phone,
    a_withdrawal_follows_a_deep_reorganisation,
    a_lost_deposit_is_named_and_marked_under_its_account,
    a_proposal_is_no_handover,
    leavers_may_switch_off_after_the_sweep_and_the_bequest,
    a_stalled_log_shows_its_cause_and_outlasts_the_gateway,
    a_held_deposit_shows_under_its_account,
]


def check(binary: Path, folder: Path) -> None:
    options = ["--signers=7", "--coins=100", *(f"--set={name}={value}" for name, value in PARAMETERS.items())]
    with devnets.running(binary, *options) as devnet, watching(devnet, folder) as watcher:
        for scene in SCENES:
            watcher.look_up("")
            watcher.sees("#headline", "Healthy")
            scene(watcher, devnet)
        abandoned_deposits_leave_the_verdict(watcher, devnet)
