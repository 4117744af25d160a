"""Watches a rotation in headless Chromium, on a desktop and on a phone. Neither page is ever reloaded."""

import re
import shutil
import signal

from playwright.sync_api import expect, sync_playwright

SCREENS = {
    "desktop": {"viewport": {"width": 1280, "height": 900}},
    "phone": {"viewport": {"width": 375, "height": 750}, "is_mobile": True, "color_scheme": "dark"},
}
PATIENCE_MS = 120_000
# A whole taproot address, whose letters are random and can spell "null".
ADDRESS = re.compile(r"bcrt1p[02-9ac-hj-np-z]{58}")


def slips(html):
    """The places where a page shows a value of JavaScript's that was never meant for a reader."""
    return re.findall(r".{0,60}(?:undefined|NaN|null|>false|\[object)", ADDRESS.sub("ADDRESS", html))


class Watcher:
    def __init__(self, browser, devnet, folder):
        self.devnet, self.folder, self.faults, self.pages = devnet, folder, [], {}
        for name, screen in SCREENS.items():
            page = self.pages[name] = browser.new_page(**screen)
            page.on("pageerror", lambda error: self.faults.append(error.message))
            page.on("console", lambda line: "Content Security" in line.text and self.faults.append(line.text))
            page.on("request", lambda it: it.url.startswith(devnet.gateway) or self.faults.append(it.url))
            page.goto(devnet.gateway)

    def sees(self, selector, text):
        for page in self.pages.values():
            expect(page.locator(selector)).to_contain_text(text, timeout=PATIENCE_MS)

    def shoot(self, moment):
        for name, page in self.pages.items():
            page.evaluate("scrollTo(0, 0)")
            page.screenshot(path=self.folder / f"{moment}-{name}.png", full_page=True)
            width = page.evaluate("document.documentElement.scrollWidth")
            assert width <= SCREENS[name]["viewport"]["width"], f"{moment}: the {name} scrolls sideways"
            self.faults += slips(page.inner_html("body"))
        assert not self.faults, self.faults
        print(f"dashboard: {moment}")


def pause(watcher, devnet):
    watcher.sees("#brake", re.compile("Not paused.*nobody.*1,000.00000000 BTC in 24 h"))
    voters = ["s1", "s2", "s3", "s4", "s5", "s6"]
    devnet.vote_to_pause(voters)
    watcher.sees("#brake", re.compile("Paused.*6 votes.*" + ", ".join(voters)))
    watcher.sees("#alarms", "paused")
    watcher.shoot("0-paused")
    devnet.vote_to_pause(voters, "--withdraw")
    watcher.sees("#brake", "Not paused")


def at_rest(watcher, devnet):
    watcher.sees("#freshness", "Live")
    watcher.sees("#address", devnet.get("status")["deposit_address"])
    watcher.sees("#keys", "can stand 5 more failures")
    watcher.sees("#replicas", "can stand 1 more failure")
    watcher.sees("#reserves", "Covered in full")
    no_memo = [{"script": "5120" + devnet.get("epochs")["items"][0]["group_key"], "amount": 1_250_000}]
    devnet.ledger("sim_pay", no_memo, True)
    watcher.sees("#held", re.compile("0.01250000 BTC.*no memo"))
    watcher.sees("#waits", "99th percentile")
    watcher.shoot("1-at-rest")


def rotation(watcher, devnet):
    # One member has died, and one of its replacements never comes up.
    devnet.signal(["s3", "s19"], signal.SIGKILL)
    watcher.sees("#keys", "can stand 4 more failures")
    # A ceremony waits only for members that it needs, so one of those is late.
    with devnet.paused("s18"):
        devnet.custody("rotate", "--members", "s1,s2,s5-s19", "--min-ready", "16")
        watcher.sees("#rotation .headline", "Waiting for s18, s19,")
        watcher.shoot("2-ceremony")
        # Nobody is listed before its time is up, so the ceremony is held until then.
        watcher.sees("#rotation", "excluded: did not deal")
    watcher.sees("#rotation [aria-current]", "grace")
    watcher.sees("#rotation", re.compile(r"Sweep of epoch 0.*[1-9],\d{3} settled"))
    # Without blocks, the handover holds still for its picture.
    devnet.ledger("sim_mining", 0)
    watcher.shoot("3-handover")
    devnet.ledger("sim_mining", 500)
    watcher.sees("#rotation .headline", "None is under way")
    watcher.sees("#epochs", re.compile("Epoch 0.*retired.*Epoch 1.*active"))
    for page in watcher.pages.values():
        for handover in ["#epochs .track .busy", "#waits rect"]:
            assert page.evaluate("it => document.querySelector(it).getBoundingClientRect().width", handover) > 5
    watcher.sees("#address", devnet.get("epochs")["items"][1]["address"])


def look_up(watcher, request):
    for page in watcher.pages.values():
        page.get_by_label("Account").fill(request["account"])
        page.get_by_label("Request id").fill(request["id"])
        page.get_by_role("button", name="Look up").click()
    known = watcher.devnet.get(f"withdrawals/{request['account']}/{request['id']}")
    watcher.sees("#found", re.compile(f"settled.*{known['txid']}:{known['vout']}"))
    watcher.shoot("4-retired")


def partial_lists(watcher, request):
    """An empty list means "none" only from a gateway that has both the past and the present."""
    cases = [(0, True, "made no withdrawal"), (1200, True, "after position 1,200"), (0, False, "not caught up")]
    for history_after, caught_up, text in cases:
        answer = {"position": 2000, "caught_up": caught_up, "history_after": history_after, "items": [], "next": ""}
        for page in watcher.pages.values():
            page.route(re.compile(r"/withdrawals\?account="), lambda route: route.fulfill(json=answer), times=1)
            page.get_by_label("Account").fill(request["account"])
            page.get_by_label("Request id").fill("")
            page.get_by_role("button", name="Look up").click()
        watcher.sees("#found", text)
        for page in watcher.pages.values():
            assert ("made no withdrawal" in page.inner_text("#found")) == (text == "made no withdrawal")


def halt(watcher, devnet):
    """Only the answer is changed, since the checks that follow need a federation that runs."""

    def halted(route):
        route.fulfill(json=devnet.get("status") | {"halted": True})

    for page in watcher.pages.values():
        page.route("**/v1/status*", halted)
    watcher.sees("#address", "Do not pay")
    for page in watcher.pages.values():
        assert not ADDRESS.search(page.inner_text("#address"))
        page.unroute_all(behavior="wait")
    watcher.sees("#address", ADDRESS)


def staleness(watcher, devnet):
    replicas, signers = ["b1", "b2", "b3", "b4"], ["s5", "s6", "s7", "s8", "s9"]
    for nodes, reason in [(replicas, "from the log"), (["g1"], "does not answer"), (signers, "Too few signers")]:
        with devnet.paused(*nodes):
            watcher.sees("#stale", reason)
            watcher.sees("#address", "Hidden")
            watcher.shoot("5-stale")
        watcher.sees("#freshness", "Live")


def check(devnet, folder):
    unlucky = "bcrt1p" + "null".center(58, "q")
    assert not slips(f"<code>{unlucky}</code>") and slips(unlucky + "null") and slips("nullms")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--no-proxy-server"])
        watcher = Watcher(browser, devnet, folder)
        first = devnet.withdraw(devnet.request())
        pause(watcher, devnet)
        with devnet.load(rate=30):
            at_rest(watcher, devnet)
            rotation(watcher, devnet)
        look_up(watcher, first)
        partial_lists(watcher, first)
        halt(watcher, devnet)
        staleness(watcher, devnet)
