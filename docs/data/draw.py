#!/usr/bin/env python3
"""Draws the charts of docs/performance.md from the figures in this folder. Needs matplotlib.

    docs/data/draw.py                         draws docs/*.svg
    docs/data/draw.py --summarise WAITS.csv   turns `bench handover --waits` into the form of waits.csv
"""

import csv
import itertools
import math
import sys
from pathlib import Path

HERE = Path(__file__).parent
BLUE, GREY, ORANGE = "#2f5fd9", "#8a93a3", "#c56a00"


def read(path):
    with open(path) as file:
        return list(csv.DictReader(file))


def column(rows, name):
    return [float(row[name]) for row in rows]


def summarise(path):
    print("second,p50_ms,max_ms")
    for second, rows in itertools.groupby(read(path), lambda row: math.floor(float(row["scheduled_s"]))):
        waits = sorted(column(list(rows), "wait_ms"))
        print(f"{second},{waits[(len(waits) - 1) // 2]:.0f},{waits[-1]:.0f}")


def waits(figure):
    axes, rows = figure.subplots(), read(HERE / "waits.csv")
    for span, shade in zip(read(HERE / "waits-phases.csv"), (0.30, 0.16, 0.06)):
        axes.axvspan(float(span["from_s"]), float(span["to_s"]), color=ORANGE, alpha=shade, lw=0, label=span["phase"])
    middles = [second + 0.5 for second in column(rows, "second")]
    axes.plot(middles, column(rows, "max_ms"), color=BLUE, marker=".", label="slowest in each second")
    axes.plot(middles, column(rows, "p50_ms"), color=GREY, marker=".", label="median")
    axes.set(xlabel="seconds", ylabel="wait, ms", ylim=(0, 240))
    axes.legend(frameon=False, ncols=3, loc="upper right", fontsize="small")


def growth(figure):
    rows = read(HERE / "growth.csv")
    left, right = figure.subplots(1, 2)
    cases = itertools.groupby(rows, lambda row: f"{int(row['coins']):,} coins, {row['warm_up_s']} s of warm-up")
    for (case, group), colour in zip(cases, (BLUE, ORANGE, GREY)):
        group = list(group)
        style = dict(color=colour, marker="o", markersize=4, lw=0, label=case)
        left.plot(column(group, "signers"), column(group, "sweep_s"), **style)
        right.plot(column(group, "signers"), column(group, "worst_5s_p99_ms"), **style)
    for axes, label in ((left, "sweep, s"), (right, "p99 in the worst 5 s, ms")):
        axes.set(xlabel="signers", ylabel=label, xticks=[16, 25, 64, 128], ylim=(0, None))
    right.legend(frameon=False, fontsize="small", loc="upper left")


def batch_interval(figure):
    axes, rows = figure.subplots(), read(HERE / "batch-interval.csv")
    fees, p99 = column(rows, "overhead_vbytes"), column(rows, "wait_p99_ms")
    axes.plot(fees, p99, color=BLUE, marker="o")
    for index, (row, point) in enumerate(zip(rows, zip(fees, p99))):
        offset = (-6, 8) if index else (-20, -16)  # The first two points are close together.
        axes.annotate(f"{row['interval_ms']} ms", point, xytext=offset, textcoords="offset points")
    axes.set(xlabel="overhead, vB a withdrawal", ylabel="wait p99, ms", xlim=(0, None), ylim=(0, 1.15 * max(p99)))


def draw():
    import matplotlib
    from matplotlib.figure import Figure

    style = {"axes.spines.top": False, "axes.spines.right": False, "svg.fonttype": "none", "svg.hashsalt": "custody"}
    matplotlib.rcParams.update(style)
    for chart in (waits, growth, batch_interval):
        figure = Figure(figsize=(8, 3), layout="constrained")
        chart(figure)
        figure.savefig(HERE.parent / f"{chart.__name__.replace('_', '-')}.svg", metadata={"Date": None})


if __name__ == "__main__":
    summarise(sys.argv[2]) if sys.argv[1:2] == ["--summarise"] else draw()
