"""Checks a federation's promises from outside. README.md explains it. Each profile has its own --help."""

import argparse
import asyncio
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import amended
import hostile
import interface
import priced
import promises
import record
import robbed
import rounds
import scenario
import tamper
from storm import falsify, judge, play

# Each profile's scenario, and its own defaults.
SCENARIOS: dict[str, tuple[type, dict]] = {
    "faults": (scenario.Scenario, {}),
    "hostile": (hostile.Hostile, {"replace": 7, "rate": 15, "phase_ms": 4000}),
    "lean": (hostile.Lean, {"coins": 100, "rate": 10}),
    "priced": (priced.Priced, {"rate": 20, "phase_ms": 4000}),
    "amended": (amended.Amended, {"rate": 25, "phase_ms": 4000}),
    "rounds": (rounds.Rounds, {"signers": 4, "replace": 1, "rotations": 1, "gateways": 2, "coins": 200, "seconds": 0}),
}
STORMS = ("storm", "market", "amnesia", "cut", "heirs", "disks", "calm")
NOT_TESTED = 77


def parse() -> argparse.Namespace:
    style = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser("lab/outside/run", description=__doc__, formatter_class=style, add_help=False)
    add = parser.add_argument
    add("--profile", choices=[*SCENARIOS, *STORMS, "robbed"], default="faults", help="what goes wrong")
    profile = parser.parse_known_args()[0].profile
    add("-h", "--help", action="help")
    add("--custody", type=lambda path: str(Path(path).resolve()), default="target/release/custody", help="the binary")
    add("--seed", type=int, default=1, help="fixes money, load and faults, though not their timing")
    add("--replicas", type=int, default=4, help="at least 4")
    add("--rate", type=float, default=30, help="requests a second")
    add("--seconds", type=float, default=30, help="of faults, at least")
    add("--keep", action="store_true", help="keep the record and the nodes' logs, as a failure does")
    add("--check", type=Path, metavar="RECORD", help="only check this record")
    add("--tamper", action="store_true", help="also test the checker: falsify the record, and expect each check to notice")
    if profile in STORMS:
        add("--regions", action="store_true", help="give the log its timing for regions, with early proposals")
        add("--leave", action="store_true", help="switch nodes off as soon as `may-leave` allows it, until a vote needs them")
        add("--small", action="store_true", help="a vault of 9 BTC in small coins, and not of 330")
        add("--thin-reserve", action="store_true", help="a reserve of 0.5 BTC, and not the recommended 3.5")
        add("--parts", action="store_true", help="a vault of 6,000 tiny coins, from which one account's withdrawals need parts")
        parser.set_defaults(rate=10, seconds=120, interface=False, init=None, attach=None)
    elif profile == "robbed":
        parser.set_defaults(interface=False, init=None, attach=None)
    else:
        add("--signers", type=int, default=7, help="members of each committee")
        add("--replace", type=int, default=2, help="members that each rotation replaces")
        add("--rotations", type=int, default=2, help="at least 1")
        add("--gateways", type=int, default=3, help="at least 2")
        add("--coins", type=int, default=1000, help="in the vault at first")
        add("--block-ms", type=int, default=400, help="between the ledger's blocks")
        add("--depth", type=int, default=4, help="confirmations, at least 2")
        add("--phase-ms", type=int, default=1500, help="a ceremony's deadlines; short, so that faults abort some")
        add("--interface", action="store_true", help="instead, hold the commands and the API to their interface")
        add("--devnet", default="", metavar="WORDS", help="more options for `custody devnet init`")
        add("--init", type=Path, metavar="FOLDER", help="only write a devnet to FOLDER/net, for nodes that run elsewhere")
        add("--attach", type=Path, metavar="FOLDER", help="with the options of `--init`: drive it, once its nodes run")
        parser.set_defaults(**SCENARIOS[profile][1])
    return parser.parse_args()


def enter_own_network() -> None:
    """So that a storm's firewall and ports touch nothing else."""
    if os.environ.get("IN_OWN_NETWORK") == str(os.getpid()):
        return
    if (probe := subprocess.run(["unshare", "--net", "true"], capture_output=True, text=True, check=False)).returncode:
        print(f"NOT TESTED: this profile needs the privilege to make a network namespace ({probe.stderr.strip()})")
        sys.exit(NOT_TESTED)
    os.environ["IN_OWN_NETWORK"] = str(os.getpid())
    os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv])


def check(path: Path, options: argparse.Namespace) -> bool:
    rows = record.load(path)
    if rows["setup"][0].get("profile") == "robbed":
        return robbed.report(rows, options.tamper)
    checks, lies = (judge, falsify) if "roles" in rows["setup"][0] else (promises, tamper)
    return checks.report(rows) and (not options.tamper or lies.report(rows))


def main() -> bool:
    options = parse()
    if options.check:
        return check(options.check, options)
    if options.profile in STORMS:
        enter_own_network()
    # Nodes must not outlive us, and a shell starts background jobs with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    # Requests pile up while gateways are paused.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    given = options.init or options.attach
    folder = (given or Path(tempfile.mkdtemp(prefix=f"custody-{options.profile}-"))).resolve()
    folder.mkdir(exist_ok=True)
    print(f"{options.profile}, seed {options.seed}, in {folder}", file=sys.stderr)
    if options.interface:
        passed = interface.report(options.custody, folder)
    elif options.profile == "robbed":
        asyncio.run(robbed.record(options, folder))
        passed = check(folder / "record.jsonl", options)
    else:
        is_storm = options.profile in STORMS
        asyncio.run(play.record(options, folder) if is_storm else scenario.record(SCENARIOS[options.profile][0], options, folder))
        passed = bool(options.init) or check(folder / "record.jsonl", options)
    if passed and not options.keep and not given:
        shutil.rmtree(folder)
    return passed


sys.exit(0 if main() else 1)
