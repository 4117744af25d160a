"""Usage: main.py CUSTODY SCREENSHOT_FOLDER"""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import blame
import dashboard
import devnet as devnets
import on_call
import proofs
import schema
import slow

OPTIONS = "--signers 16 --spares 3 --coins 6000".split()
PARAMETERS = "block_interval_ms=500 block_vbytes=40000 grace_blocks=20 phase_deadline_ms=4000 presence_ms=5000".split()
PARAMETERS += ["outflow_limit=100000000000"]
CHECKS = "no_fault_of_the_server,status_code_conformance,content_type_conformance,response_schema_conformance"
FIRST_SEED = int(os.environ.get("SEED", 1))


def run_fuzzer(devnet, seed, parameters):
    folder = Path(tempfile.mkdtemp(dir=devnet.folder))
    config = "".join(f'"path.{name}" = "{value}"\n' for name, value in parameters.items())
    (folder / "schemathesis.toml").write_text(f"[parameters]\n{config}")
    command = [Path(sys.executable).with_name("schemathesis"), "run", f"{devnet.gateway}/openapi.json"]
    command += ["--checks", CHECKS, "--max-examples", "100", "--workers", "1", "--phases", "coverage,fuzzing"]
    command += ["--seed", str(FIRST_SEED + seed)]
    # The event stream never ends. The Rust tests read it.
    command += ["--exclude-operation-id", "events"]
    # That check times the fuzzer's own generator, and so fails on a busy host.
    command += ["--suppress-health-check", "too_slow"]
    hooks = str(Path(__file__).with_name("hooks.py"))
    environment = os.environ | {"NO_PROXY": "127.0.0.1", "SCHEMATHESIS_HOOKS": hooks, "PYTHONDONTWRITEBYTECODE": "1"}
    # The order of sets would otherwise give one seed different inputs.
    environment["PYTHONHASHSEED"] = "0"
    return subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)


def fuzz(devnet):
    """Random input finds no withdrawal and signs none, so half of the fuzzers are also told of a real one.

    They are processes and not threads: Hypothesis calls `ast.parse`, which is not thread-safe in older Pythons.
    """
    known = devnet.withdraw(devnet.request())
    real = {"account": known["account"], "id": known["id"], "member": "s1"}
    with ThreadPoolExecutor(4) as pool:
        for run in pool.map(partial(run_fuzzer, devnet), range(4), [{}, {}, real, real]):
            print(run.stdout, run.stderr, flush=True)
            run.check_returncode()
    # No input has done the gateway lasting harm.
    devnet.withdraw(devnet.request())


def lint_metrics(devnet):
    with devnets.HTTP.open(f"{devnet.gateway}/metrics") as metrics:
        subprocess.run(["promtool", "check", "metrics"], input=metrics.read(), check=True)


def main(binary, screenshots):
    screenshots.mkdir(parents=True, exist_ok=True)
    with devnets.running(binary, *OPTIONS, *(f"--set={parameter}" for parameter in PARAMETERS)) as devnet:
        dashboard.check(devnet, screenshots)
        schema.check(devnet)
        proofs.check(devnet)
        # The troubles have a devnet of their own, and mostly wait.
        with ThreadPoolExecutor() as pool:
            fuzzing = pool.submit(fuzz, devnet)
            on_call.check(binary, screenshots)
            fuzzing.result()
        lint_metrics(devnet)
    with ThreadPoolExecutor() as pool:
        limping = pool.submit(slow.check, binary, screenshots)
        blame.check(binary, screenshots)
        limping.result()


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
