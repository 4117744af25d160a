"""The dashboard in headless Chromium, on a desktop and on a phone at once."""

import contextlib
import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from devnet import PATIENCE_S, Devnet
from playwright.sync_api import Browser, Page, expect, sync_playwright

SCREENS: dict[str, dict[str, Any]] = {
    "desktop": {"viewport": {"width": 1280, "height": 900}},
    "phone": {"viewport": {"width": 375, "height": 750}, "is_mobile": True, "color_scheme": "dark"},
}
# A whole taproot address, whose letters are random and can spell "null".
ADDRESS = re.compile(r"bcrt1p[02-9ac-hj-np-z]{58}")
# The page, and each box that hides what overflows it.
TOO_WIDE = """width => [...document.querySelectorAll("html, section, .alarm, .tile")]
    .filter(it => it.scrollWidth > Math.min(it.clientWidth + 1, width)).map(it => it.outerHTML.slice(0, 200))"""


def slips(html: str) -> list[str]:
    """The places where a page shows a value of JavaScript's that was never meant for a reader."""
    return re.findall(r".{0,60}(?:undefined|NaN|null|>false|\[object)", ADDRESS.sub("ADDRESS", html))


class Watcher:
    """Two pages that have never seen this gateway."""

    def __init__(self, browser: Browser, devnet: Devnet, folder: Path) -> None:
        self.browser, self.devnet, self.folder, self.began = browser, devnet, folder, time.monotonic()
        self.faults: list[str] = []
        self.pages: dict[str, Page] = {name: browser.new_page(**screen) for name, screen in SCREENS.items()}
        for page in self.pages.values():
            page.set_default_timeout(PATIENCE_S * 1000)
            page.on("pageerror", lambda error: self.note(True, error.message))
            page.on("console", lambda line: self.note("Content Security" in line.text, line.text))
            page.on("request", lambda it: self.note(not it.url.startswith((devnet.gateway, "data:")), it.url))
            page.goto(devnet.gateway)

    def note(self, is_fault: bool, text: str) -> None:
        self.faults += [text] if is_fault else []

    def sees(self, selector: str, pattern: str) -> None:
        """Waits until the text there matches."""
        for page in self.pages.values():
            expect(page.locator(selector)).to_contain_text(re.compile(pattern, re.DOTALL))
            expect(page.locator(selector)).to_be_visible()

    def sees_no(self, selector: str, pattern: str) -> None:
        for page in self.pages.values():
            expect(page.locator(selector)).not_to_contain_text(re.compile(pattern, re.DOTALL))

    def look_up(self, text: str) -> None:
        for page in self.pages.values():
            page.get_by_role("searchbox").fill(text)
            page.get_by_role("searchbox").press("Enter")
            expect(page.locator("#question")).to_have_text(text.strip())

    def shoot(self, moment: str) -> None:
        """Saves a picture of each page, and fails if anything has gone wrong in one so far."""
        for name, page in self.pages.items():
            page.evaluate("scrollTo(0, 0)")
            page.screenshot(path=self.folder / f"{moment}-{name}.png", full_page=True)
            self.faults += page.evaluate(TOO_WIDE, SCREENS[name]["viewport"]["width"]) + slips(page.inner_html("body"))
        assert not self.faults, (moment, self.faults)
        print(f"dashboard: {moment}, after {time.monotonic() - self.began:.0f} s", flush=True)

    @contextlib.contextmanager
    def told(self, path: str, answer: Any) -> Iterator[None]:
        """Meanwhile the pages get this answer in place of the gateway's."""
        for page in self.pages.values():
            page.route(f"**/v1/{path}*", lambda route: route.fulfill(json=answer))
        yield
        for page in self.pages.values():
            page.unroute_all(behavior="ignoreErrors")

    @contextlib.contextmanager
    def newcomer(self) -> Iterator["Watcher"]:
        other = Watcher(self.browser, self.devnet, self.folder)
        yield other
        for page in other.pages.values():
            page.close()


@contextlib.contextmanager
def watching(devnet: Devnet, folder: Path) -> Iterator[Watcher]:
    unlucky = "bcrt1p" + "null".center(58, "q")
    assert not slips(f"<code>{unlucky}</code>") and slips(unlucky + "null") and slips("nullms")
    expect.set_options(timeout=PATIENCE_S * 1000)
    with sync_playwright() as playwright:
        flags = ["--no-proxy-server", "--disable-gpu", "--disable-quic"]
        yield Watcher(playwright.chromium.launch(executable_path=shutil.which("chromium"), args=flags), devnet, folder)
