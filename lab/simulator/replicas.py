#!/usr/bin/env python3
"""Plays the log's replicas in virtual time: many seeds, and planted bugs that must each fail a test.

usage: lab/simulator/replicas.py build | seeds COUNT | bugs

One build serves for all. It is of a copy of the log's crate, in which PLANTED_BUG turns one bug on.
"""

import json
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target"))
TESTS = TARGET / "replicas-planted"


class Bug(NamedTuple):
    name: str
    # Some of the text of one file in `replica/`, and what takes its place. There `SOUND` stands for that text,
    # and `BUG` is true while this one is on.
    sound: str
    planted: str
    test: str
    finding: str


BUGS = [
    Bug(
        "votes leave before the sync",
        "journal.hold(move || _ = send(message));",
        "if BUG { send(message); } else { SOUND }",
        "power_cuts_under_a_heavy_load",
        "voted for two blocks|both gave up and finalized|banned",
    ),
    Bug(
        "a block is served before its certificate is synced",
        "consensus.journal.write(&Item::Finalization(certificate.clone()));",
        "SOUND if BUG { lock(&consensus.bodies).finalized(view, hash, certificate.clone()); consensus.deliver().ok(); }",
        "power_cuts_under_a_heavy_load",
        "denies block",
    ),
    Bug(
        "old sections of the journal stay",
        "while heights.len() > 2",
        "SOUND && !BUG",
        "power_cuts_under_a_heavy_load",
        "has the sections",
    ),
    Bug(
        "a start forgets notarized blocks",
        "notarized::recall(&consensus, &approved);",
        "if !BUG { SOUND }",
        "final_blocks_outlive_all_disks",
        "forked|is gone",
    ),
    Bug("open votes are not repeated", "self.repeat(place);", "if !BUG { SOUND }", "a_link_that_comes_late", "left == right"),
    Bug("a lost leader's blocks stay put", "self.pass_on();", "if !BUG { SOUND }", "sent_only_to_some", "seed"),
    Bug("blocks come one by one", "(child - held)", "(SOUND * u64::from(!BUG))", "lacks_eighty_blocks", "gap of"),
    Bug("a lost peer is waited for", "peers.iter().any(is_lost)", "SOUND && !BUG", "lacks_eighty_blocks", "gap of"),
    Bug("to resign is free", "|| self.grew_at > self.term_began", "SOUND && !BUG", "keeps_resigning", "left == right"),
    Bug(
        "one objection gives a term up",
        ".filter(objects).count() >",
        "SOUND usize::from(!BUG) *",
        "stalls_only_objects",
        "given_up",
    ),
    Bug(
        "demands are not judged",
        "self.demander.owed_from(&lock(&node.pool))",
        "SOUND.filter(|_| !BUG)",
        "an_entry_that_few_hold",
        "left out",
    ),
    Bug("quotas are not judged", "|| self.has_missed_its_quota", "SOUND && !BUG", "serves_only_demands", "liars at"),
    Bug("a friend's entries pay the quota", "if due > self.last_due", "SOUND && !BUG", "friends_junk", "beside Control"),
    Bug("an overload is no excuse", "if pool.is_overloaded", "SOUND && !BUG", "nor_overload_depose", "left == right|given_up"),
    Bug("a quota covers our demands", "self.demander.open()", "SOUND.filter(|_| !BUG)", "misses_only_the_leader", "000"),
    Bug("stray entries are free", "let is_overdrawn =", "SOUND !BUG &&", "what_no_honest_replica", "Stuffs"),
    Bug("a leader overdraws its share", "(self.is_vouched_for(entry) ||", "SOUND BUG ||", "what_no_honest_replica", "None"),
]


def plant(folder: Path) -> None:
    files = {path: path.read_text() for path in (folder / "replica").glob("*.rs")}
    for bug in BUGS:
        found = [path for path, text in files.items() for _ in range(text.count(bug.sound))]
        if len(found) != 1:
            sys.exit(f"the text for '{bug.name}' occurs {len(found)} times: {bug.sound}")
        planted = bug.planted.replace("BUG", f'crate::PLANTED_BUG.eq("{bug.name}")')
        planted = planted.replace("SOUND", bug.sound)
        files[found[0]] = files[found[0]].replace(bug.sound, planted)
    for path, text in files.items():
        path.write_text(text)
    switch = 'std::sync::LazyLock::new(|| std::env::var("PLANTED_BUG").unwrap_or_default())'
    with (folder / "lib.rs").open("a") as root:
        root.write(f"static PLANTED_BUG: std::sync::LazyLock<String> = {switch};\n")


def build() -> None:
    """Another version keeps the copy apart from the normal build. As a test of that workspace, it shares the dependencies."""
    scratch = TARGET / "replicas-source"
    shutil.rmtree(scratch, ignore_errors=True)
    for folder in ["crates", "lab"]:
        shutil.copytree(ROOT / folder, scratch / folder, ignore=shutil.ignore_patterns("target"))
    shutil.copy(ROOT / "Cargo.lock", scratch)
    workspace = re.sub(r"(?m)^version = .*", 'version = "0.0.0-replicas"', (ROOT / "Cargo.toml").read_text(), count=1)
    (scratch / "Cargo.toml").write_text(workspace)
    copy = scratch / "crates/planted"
    shutil.copytree(ROOT / "crates/bulletin/src", copy / "src")
    manifest = (ROOT / "crates/bulletin/Cargo.toml").read_text().partition("[dev-dependencies]")[0]
    manifest = manifest.replace('name = "bulletin"', 'name = "planted"\nautolib = false\nautobins = false')
    test = '[dev-dependencies]\ntempfile.workspace = true\n[[test]]\nname = "planted"\npath = "src/lib.rs"\n'
    (copy / "Cargo.toml").write_text(manifest + test)
    plant(copy / "src")
    command = ["cargo", "test", "--offline", "--workspace", "--test=planted", "--no-run", f"--target-dir={TARGET}"]
    output = subprocess.check_output([*command, "--message-format=json-render-diagnostics"], cwd=scratch)
    artifacts = [json.loads(line) for line in output.splitlines()]
    shutil.copy(next(it["executable"] for it in artifacts if it.get("executable")), TESTS)
    shutil.rmtree(scratch)


def play(test: str, **settings: str) -> tuple[bool, str]:
    run = subprocess.run([TESTS, test], env=os.environ | settings, capture_output=True, text=True, check=False)
    return run.returncode == 0 and " 1 passed" in run.stdout, run.stdout + run.stderr


def seed_passes(seed: int) -> bool:
    has_passed, output = play("the_log_outlives_faults_at_random", SEEDS=f"{seed}..{seed + 1}")
    if not has_passed:
        print(f"{output[-3000:]}\nFAILED: SEEDS={seed}..{seed + 1}", flush=True)
    return has_passed


def is_caught(bug: Bug) -> bool:
    output = play(bug.test, PLANTED_BUG=bug.name)[1]
    panics = re.findall(r"panicked at .*\n(.*)", output)
    finding = next((it for it in panics if re.search(bug.finding, it)), None)
    print(f"{bug.name:50} {finding or f'NOT CAUGHT {panics}':.110}", flush=True)
    return finding is not None


def main() -> bool:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        match sys.argv[1:]:
            case ["build"]:
                build()
                return True
            case ["seeds", count]:
                passed = sum(pool.map(seed_passes, range(int(count))))
                print(f"{passed} of {count} seeds passed")
                return passed == int(count)
            case ["bugs"]:
                return sum(pool.map(is_caught, BUGS)) == len(BUGS)
    sys.exit(__doc__)


if __name__ == "__main__":
    sys.exit(not main())
