"""Under a storm of bots, a gateway's figures must be within a fifth of what the benchmark reads from the ledger for its honest clients.

Usage: storm.py CUSTODY [OPTION OF `devnet up`...] -- [OPTION OF `bench handover`...]. It needs a host that is not short of processors.
"""

import csv
import json
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path
from typing import Any

from devnet import Devnet


def watch(devnet: Devnet, options: list[str]) -> tuple[list[Any], list[tuple[float, float]]]:
    """The gateway's answers during the benchmark, and when each honest request was sent and paid, in milliseconds."""
    file, answers = devnet.folder / "waits.csv", {}
    command = [devnet.binary, "bench", "handover", "--attach", devnet.folder / "net", "--waits", file, "--json", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        while bench.poll() is None:
            if (answer := devnet.get("waits")).get("now"):
                answers[answer["now"]["time"]] = answer
            time.sleep(0.3)
        report = json.loads(bench.communicate()[0])
    print(json.dumps({name: report[name] for name in ["correct", "sent", "wait_p50_ms", "wait_p99_ms", "storm"]}))
    assert report["correct"]
    # The file's times count from the first request, whose id has that time.
    first = min(uuid.UUID(it["id"]).int >> 80 for it in devnet.until("withdrawals?limit=20")["items"])
    rows = [(first + 1e3 * float(row["scheduled_s"]), float(row["wait_ms"])) for row in csv.DictReader(file.read_text().splitlines())]
    return list(answers.values()), [(sent, sent + wait) for sent, wait in rows]


def compare(answers: list[Any], spans: list[tuple[float, float]]) -> None:
    ratios = []
    for answer in answers:
        now, end = answer["now"], answer["now"]["time"] + 1e3
        waits = sorted(min(paid, end) - sent for sent, paid in spans if end - 1e4 < paid <= end or sent + 1e3 < end < paid)
        if spans[0][0] + 1e4 < end < spans[-1][0]:
            median, p99 = waits[(len(waits) - 1) // 2], waits[(99 * len(waits) - 1) // 100]
            ratios.append((now["p50_ms"] / median, now["p99_ms"] / p99))
            flood = (answer.get("flooding") or {}).get("p50_ms")
            print(f"{(end - spans[0][0]) / 1e3:.0f} s: {now['p50_ms']} and {now['p99_ms']}, against {median:.0f} and {p99:.0f}. Floods: {flood}")
    agreeing = sum(all(abs(it - 1) <= 0.2 for it in both) for both in ratios)
    typical = [round(statistics.median(it), 2) for it in zip(*ratios, strict=True)]
    print(f"storm: {agreeing} of {len(ratios)} answers agree. The typical ratios are {typical}")
    assert agreeing == len(ratios)


def main(binary: str, *words: str) -> None:
    split = words.index("--")
    with tempfile.TemporaryDirectory(prefix="custody-storm-") as folder:
        devnet = Devnet(Path(binary).resolve(), Path(folder))
        try:
            devnet.custody("up", *words[:split])
            devnet.gateway = devnet.manifest()["gateways"][0]
            compare(*watch(devnet, list(words[split + 1 :])))
        finally:
            devnet.custody("down")


if __name__ == "__main__":
    main(*sys.argv[1:])
