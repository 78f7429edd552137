#!/usr/bin/python3
"""Simulates a map at rising loads, with the defaults and with each alternative switch, and plots the goodput.

Rewrites docs/goodput.svg and docs/goodput.csv. It runs under Debian's own Python, for python3-matplotlib.
"""

import argparse
import csv
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

from measurement import (ROOT, Result, Run, add_run_options, build_default_program, count_cores, describe_command,
                         execute_runs, format_overrides, parse_positive_integer, parse_scenario_path)

GREEDY = "protocol.forwarding=greedy"
LOSS_DRIVEN = "protocol.redundancy=total_loss"
DESIGNS: dict[str, list[str]] = {"defaults": [], "greedy forwarding": [GREEDY], "loss-driven redundancy": [LOSS_DRIVEN],
                                 "both alternatives": [GREEDY, LOSS_DRIVEN]}
LOAD_FACTORS = [0.1, 0.3, 0.5, 0.7, 0.85, 1.0, 1.4, 2.0]
FIELDS = ["goodput_over_bound", "viewable_ratio", "watched_viewable_ratio", "camera_send_ratio", "latency_ms.p99",
          "frame_drops.queue", "frame_drops.expired", "violations"]
SMALL_MAP = Path(__file__).with_name("goodput_map.toml")

# By design and load factor.
Results = dict[tuple[str, float], Result]


def write_data(results: Results, path: Path) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["design", "load_factor", *FIELDS])
        for case, result in results.items():
            figures = map(result.get_figure, FIELDS)
            writer.writerow([*case, *("" if figure is None else f"{figure:.6g}" for figure in figures)])


def write_plot(results: Results, load_factors: list[float], path: Path) -> None:
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "ridgeline"})
    figure = Figure(figsize=(7.5, 4.5), layout="constrained")
    axes = figure.subplots()
    axes.plot([0, 1, 100], [0, 1, 1], color="gray", linestyle=":", label="capacity bound")
    for index, (design, marker) in enumerate(zip(DESIGNS, "os^D")):
        goodputs = [results[design, load].get_figure("goodput_over_bound") for load in load_factors]
        axes.plot(load_factors, goodputs, marker=marker, markersize=4, label=design, zorder=10 - index,
                  linestyle="--" if index else "-")
    axes.set(xlim=(0, 1.02 * load_factors[-1]), ylim=(0, 1.05), xlabel="offered video / capacity bound",
             ylabel="viewable video / capacity bound")
    axes.set_title(describe_command(), fontsize=8, color="gray", loc="right", wrap=True)
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left", fontsize=9)
    figure.savefig(path, metadata={"Date": None, "Creator": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--map", type=parse_scenario_path, default=SMALL_MAP, metavar="SCENARIO",
                        help="a name in scenarios/, or a .toml file (default: tools/goodput_map.toml)")
    parser.add_argument("--load-factors", type=float, nargs="+", default=LOAD_FACTORS, metavar="FACTOR",
                        help="values of radio.load_factor (default: %(default)s)")
    parser.add_argument("--duration-s", type=parse_positive_integer, default=30, metavar="N",
                        help="measured length of each run (default: 30)")
    parser.add_argument("--plot", type=Path, default=ROOT / "docs" / "goodput.svg", metavar="FILE",
                        help="the data goes beside it, as .csv (default: docs/goodput.svg)")
    add_run_options(parser, "goodput", default_job_count=count_cores())
    options = parser.parse_args()
    if not options.plot.parent.is_dir():
        parser.error(f"--plot: {options.plot.parent} is not a directory")
    build_default_program(options)

    load_factors = sorted(set(options.load_factors))
    thread_count = max(1, count_cores() // options.jobs)
    runs = {(design, load): Run(options.map, f"{design.replace(' ', '_')}-{load}",
                                ["--threads", str(thread_count), "--duration-s", str(options.duration_s),
                                 *format_overrides([f"radio.load_factor={load}", *overrides])])
            for design, overrides in DESIGNS.items() for load in load_factors}
    results = dict(zip(runs, execute_runs(list(runs.values()), options)))
    for result in results.values():
        result.require_completion()
    write_data(results, options.plot.with_suffix(".csv"))
    write_plot(results, load_factors, options.plot)
    print(f"Wrote {options.plot} and {options.plot.with_suffix('.csv')}")


if __name__ == "__main__":
    main()
