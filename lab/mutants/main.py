"""Changes the rules in every small way, one at a time, and lists the changes that leave all recorded histories as they are.

Each test is first played unchanged, to learn which mutants it reaches. A mutant is then tried on those tests, the quickest
first, until one plays another history or fails. Code that no test runs within `State::apply` is not counted.
"""

import argparse
import json
import os
import random
import resource
import shutil
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from plant import Planter

ROOT = Path(__file__).resolve().parents[2]
RECORDING_TEST = "the_recorded_logs"
# A mutant may loop for ever, or allocate as it does.
MOST_BYTES, SLOWDOWN, LEAST_SECONDS = 8 << 30, 10, 5


@dataclass
class Play:
    test: str
    passed: bool
    histories: set
    reached: set
    seconds: float


def build(scratch):
    for name in ("Cargo.toml", "Cargo.lock", "crates", "lab"):
        if (ROOT / name).is_dir():
            shutil.copytree(ROOT / name, scratch / name, ignore=shutil.ignore_patterns("target"))
        else:
            shutil.copy(ROOT / name, scratch)
    mutants = Planter(scratch / "crates/federation/src").plant_all()
    # Dependencies are shared with the normal build. Another version keeps the planted code apart from it.
    subprocess.run(["sed", "-i", '0,/^version = .*/s//version = "0.0.0-mutants"/', "Cargo.toml"], cwd=scratch, check=True)
    command = "cargo test --quiet -p federation --test federation --no-run --message-format json".split()
    messages = [json.loads(line) for line in subprocess.run(command, cwd=scratch, stdout=subprocess.PIPE).stdout.splitlines()]
    if errors := [each["message"]["rendered"] for each in messages if each.get("message", {}).get("level") == "error"]:
        raise SystemExit("".join(errors))
    return mutants, shutil.copy(next(each["executable"] for each in messages if each.get("executable")), scratch)


def play(binary, test, mutant=None, limit=resource.RLIM_INFINITY):
    with tempfile.NamedTemporaryFile("r") as played, tempfile.NamedTemporaryFile("r") as reached:
        switch = {"MUTANT": str(mutant.number)} if mutant else {"MUTANTS_REACHED": reached.name}
        env = {"PLAYED_HISTORIES": played.name, **switch}
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        process = subprocess.Popen([binary, "--exact", test, "--test-threads=2"], env=env, **quiet)
        resource.prlimit(process.pid, resource.RLIMIT_DATA, (MOST_BYTES, MOST_BYTES))
        resource.prlimit(process.pid, resource.RLIMIT_CPU, (limit, limit))
        _, process.returncode, usage = os.wait4(process.pid, 0)
        return Play(test, process.returncode == 0, set(played), set(map(int, reached)), usage.ru_utime)


def judge(binary, plays, mutant):
    reaching = [usual for usual in plays if mutant.number in usual.reached]
    for usual in reaching:
        changed = play(binary, usual.test, mutant, LEAST_SECONDS + int(SLOWDOWN * usual.seconds))
        if not changed.passed or changed.histories != usual.histories:
            return "caught"
    verdict = "no history differs" if reaching else "never reached"
    print(f"{verdict}: {mutant}", flush=True)
    return verdict


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--sample", type=int, help="try only this many, always the same for the same code")
    parser.add_argument("--again", type=Path, help="try only the survivors in this output of an earlier run")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:
        mutants, binary = build(Path(scratch))
        # With no mutant on, the planted code must play just what is recorded.
        subprocess.run([binary, "--quiet", RECORDING_TEST], stdout=subprocess.DEVNULL, check=True)
        listed = subprocess.check_output([binary, "--list", "--format=terse", "--skip", RECORDING_TEST], text=True)
        tests = [line.removesuffix(": test") for line in listed.splitlines()]
        plays = sorted(pool.map(lambda test: play(binary, test), tests), key=lambda usual: usual.seconds)
        reached = set().union(*(usual.reached for usual in plays))
        is_a_rule = lambda mutant: not reached.isdisjoint(mutant.entries)
        outside = sorted({f"{each.file} {each.function}" for each in mutants if not is_a_rule(each)})
        print("Never run within `apply`:", ", ".join(outside), flush=True)
        mutants = [mutant for mutant in mutants if is_a_rule(mutant)]
        if options.again:
            survivors = {line.partition(": ")[2] for line in options.again.read_text().splitlines()}
            mutants = [mutant for mutant in mutants if str(mutant) in survivors]
        if options.sample:
            mutants = random.Random(1).sample(mutants, options.sample)
        print(f"{len(mutants)} mutants:", dict(Counter(pool.map(lambda mutant: judge(binary, plays, mutant), mutants))))


main()
