"""Runs the steps of .ci/plan from one queue. A failed step ends nothing else."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

LOGS = Path("target/ci")
GB = 10**9
NEEDED_GB, MEMORY_FOLDER_GB = 20, 24
# A machine with fewer processors runs one step at a time, and gives each longer.
LARGE = 32
AT_ONCE = {"compute": 6, "disk": 2}
NOT_TESTED = 77
NOISE = re.compile(r" +(Compiling|Checking|Download|Blocking)")


@dataclass
class Step:
    kind: str
    name: str
    after: list[str]
    cores: int


@dataclass
class Started:
    step: Step
    process: subprocess.Popen[bytes]
    cores: list[int]
    since: float = field(default_factory=time.monotonic)
    busy_before: float = 0


def read_plan() -> list[Step]:
    lines = [words for line in Path(".ci/plan").read_text().splitlines() if (words := line.partition("#")[0].split())]
    builds = [name for kind, name, *_ in lines if kind == "build"]
    return [
        Step(kind, name, rest, 0) if kind in ("build", "compute") else Step(kind, name, builds + rest[1:], int(rest[0]))
        for kind, name, *rest in lines
    ]


def busy_seconds(cores: list[int]) -> float:
    """What these processors have done since the machine started, but for work at a lowered priority."""
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    own = {f"cpu{core}" for core in cores}
    return sum(int(row[1]) + int(row[3]) for row in rows if row[0] in own) / os.sysconf("SC_CLK_TCK")


def is_privileged() -> bool:
    """Whether the steps that need namespaces and mounts have no excuse."""
    probe = subprocess.run("unshare --net --mount true", shell=True, capture_output=True, check=False)
    return probe.returncode == 0 and os.access("/dev/loop-control", os.W_OK)


def memory_folder() -> str | None:
    """A new folder in memory, if there is room for one in which programs may run."""
    if not os.path.isdir("/dev/shm") or os.statvfs("/dev/shm").f_flag & os.ST_NOEXEC:
        return None
    return tempfile.mkdtemp(dir="/dev/shm") if shutil.disk_usage("/dev/shm").free >= MEMORY_FOLDER_GB * GB else None


class Queue:
    def __init__(self, steps: list[Step], memory: str | None) -> None:
        self.waiting, self.memory = steps, memory
        self.running: list[Started] = []
        self.free = sorted(os.sched_getaffinity(0))
        self.processors, self.since = len(self.free), time.monotonic()
        self.summary: list[str] = []

    def has_room_for(self, step: Step) -> bool:
        unfinished = [*self.waiting, *(each.step for each in self.running)]
        if any(other.name in step.after for other in unfinished):
            return False
        if self.processors < LARGE:
            return not self.running
        alike = sum(each.step.kind == step.kind for each in self.running)
        return alike < AT_ONCE.get(step.kind, len(unfinished)) and step.cores <= len(self.free)

    def start(self, step: Step) -> None:
        count = step.cores if self.processors >= LARGE else 0
        cores, self.free = self.free[:count], self.free[count:]
        command = ["timeout", "45m" if self.processors >= LARGE else "360m", "bash", ".ci/steps", step.name]
        if cores:
            command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
        if step.kind == "compute":
            command = ["nice", "-19", "chrt", "--idle", "0", *command]
        folder = {"TMPDIR": self.memory} if step.kind == "memory" and self.memory else {}
        with open(LOGS / f"{step.name}.log", "wb") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | folder)
        self.waiting.remove(step)
        self.running.append(Started(step, process, cores, busy_before=busy_seconds(cores)))

    def finish(self, started: Started) -> None:
        """Prints the step's output in one piece."""
        self.running.remove(started)
        self.free = sorted(self.free + started.cores)
        lines = (LOGS / f"{started.step.name}.log").read_text(errors="replace").splitlines()
        is_skipped = started.process.returncode == NOT_TESTED and any(line.startswith("NOT TESTED") for line in lines)
        verdict = "ok" if started.process.returncode == 0 else "FAILED"
        if is_skipped and not is_privileged():
            verdict = "NOT TESTED"
        seconds = time.monotonic() - started.since
        line = f"{verdict:7} {seconds:5.0f} s  from {started.since - self.since:4.0f}  {started.step.name}"
        if started.cores:
            line += f", on {(busy_seconds(started.cores) - started.busy_before) / seconds:.1f} of {len(started.cores)} processors"
        print(f"\n== {line}", *(line for line in lines if not NOISE.match(line)), sep="\n", flush=True)
        self.summary.append(line)
        (LOGS / "summary").write_text("".join(f"{line}\n" for line in self.summary))

    def run(self) -> bool:
        free_before = least_free = shutil.disk_usage(LOGS).free
        while self.waiting or self.running:
            for step in list(self.waiting):
                if self.has_room_for(step):
                    self.start(step)
            time.sleep(0.2)
            least_free = min(least_free, shutil.disk_usage(LOGS).free)
            for started in [each for each in self.running if each.process.poll() is not None]:
                self.finish(started)
        took = f"{time.monotonic() - self.since:.0f} s and {(free_before - least_free) / GB:.1f} GB"
        print(f"\n== all steps, after {took}", *self.summary, sep="\n")
        return not any(line.startswith("FAILED") for line in self.summary)


def main(parts: list[str]) -> int:
    plan = read_plan()
    if unknown := set(parts) - {word for step in plan for word in (step.kind, step.name)}:
        print(f".ci/plan has no kind or step {', '.join(sorted(unknown))}", file=sys.stderr)
        return 2
    if not Path("target/debug").exists() and shutil.disk_usage(".").free < NEEDED_GB * GB:
        print(f"the builds need {NEEDED_GB} GB of free disk", file=sys.stderr)
        return 1
    LOGS.mkdir(parents=True, exist_ok=True)
    queue = Queue([step for step in plan if not parts or {step.kind, step.name} & set(parts)], memory_folder())
    try:
        return 0 if queue.run() else 1
    finally:
        for started in queue.running:
            started.process.terminate()
        if queue.memory:
            shutil.rmtree(queue.memory, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
