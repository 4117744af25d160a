"""Checks a federation's promises from outside. README.md explains it."""

import argparse
import asyncio
import resource
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import amended
import hostile
import priced
import scenario

# Each profile's scenario, and its own defaults.
PROFILES = {
    "faults": (scenario.Scenario, {}),
    "hostile": (hostile.Hostile, {"replace": 7, "rate": 15, "phase_ms": 4000}),
    "lean": (hostile.Lean, {"coins": 100, "rate": 10}),
    "priced": (priced.Priced, {"rate": 20, "phase_ms": 4000}),
    "amended": (amended.Amended, {"rate": 25, "phase_ms": 4000}),
}


def parse():
    parser = argparse.ArgumentParser("lab/outside/run", description=__doc__)
    parser.formatter_class = argparse.ArgumentDefaultsHelpFormatter
    add = parser.add_argument
    add("--custody", type=lambda path: str(Path(path).resolve()), default="target/release/custody", help="the binary")
    add("--profile", choices=PROFILES, default="faults", help="what goes wrong; some have other defaults")
    add("--seed", type=int, default=1, help="fixes money, load and faults, though not their timing")
    add("--signers", type=int, default=7, help="members of each committee")
    add("--replace", type=int, default=2, help="members that each rotation replaces")
    add("--rotations", type=int, default=2, help="at least 1")
    add("--replicas", type=int, default=4, help="at least 4")
    add("--gateways", type=int, default=3, help="at least 2")
    add("--coins", type=int, default=1000, help="in the vault at first")
    add("--rate", type=float, default=30, help="requests a second")
    add("--seconds", type=float, default=30, help="of faults, at least")
    add("--block-ms", type=int, default=400, help="between the ledger's blocks")
    add("--depth", type=int, default=4, help="confirmations, at least 2")
    add("--phase-ms", type=int, default=1500, help="a ceremony's deadlines; short, so that faults abort some")
    # Turn it on to study a run that passes. It is off so that such runs leave no bulk behind. The gain was not
    # measured. No journal entry covers it; see lab/outside/README.md.
    add("--keep", action="store_true", help="keep the record and the nodes' logs, as a failure does")
    add("--check", type=Path, metavar="RECORD", help="only check this record")
    # Turn it on after changing a clause, to show that each can still fail. It is off because it tests the checker,
    # and not the system. The gain was not measured. See journal/28-fault-tests.md.
    add("--tamper", action="store_true", help="also falsify the record, and expect each check to notice")
    # Turn it on after changing a command or the API. It is off because it replaces the run with faults. The gain was
    # not measured. journal/verification.md has its runs.
    add("--interface", action="store_true", help="instead, hold the commands and the API to their interface")
    add("--devnet", default="", metavar="WORDS", help="more options for `custody devnet init`")
    add("--init", type=Path, metavar="FOLDER", help="only write a devnet to FOLDER/net, for nodes that run elsewhere")
    add("--attach", type=Path, metavar="FOLDER", help="with the options of `--init`: drive it, once its nodes run")
    parser.set_defaults(**PROFILES[parser.parse_args().profile][1])
    return parser.parse_args()


def judge(path, options):
    import promises
    import tamper

    rows = promises.load(path)
    return promises.report(rows) and (not options.tamper or tamper.report(rows))


def main():
    options = parse()
    if options.check:
        return judge(options.check, options)
    # Nodes must not outlive us, and requests pile up while gateways are paused.
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    given = options.init or options.attach
    folder = (given or Path(tempfile.mkdtemp(prefix="custody-outside-"))).resolve()
    folder.mkdir(exist_ok=True)
    print(f"seed {options.seed}, in {folder}", file=sys.stderr)
    if options.interface:
        import interface

        passed = interface.report(options.custody, folder)
    else:
        asyncio.run(scenario.record(PROFILES[options.profile][0], options, folder, folder / "record.jsonl"))
        passed = options.init or judge(folder / "record.jsonl", options)
    if passed and not options.keep and not given:
        shutil.rmtree(folder)
    return passed


sys.exit(0 if main() else 1)
