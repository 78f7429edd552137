#!/usr/bin/env python3
"""Runs scenarios on their own and on fresh seeds, and prints a Markdown table of targets and measured ranges.

Exits with 0 if every run completed, passed `ridgeline check` and met its targets, and with 1 otherwise.
"""

import argparse
import json
import os
import random
import re
import shlex
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
# By report field: {"min": x}, {"max": x}, or {} for a field that is only shown.
Targets = dict[str, dict[str, float]]


@dataclass(frozen=True)
class Run:
    scenario: Path
    # None keeps the scenario's own seed.
    seed: int | None

    def get_name(self) -> str:
        return f"{self.scenario.stem}-{'own' if self.seed is None else self.seed}"


@dataclass(frozen=True)
class Result:
    run: Run
    # Empty if the run failed.
    report: dict[str, Any]
    is_check_passed: bool


def execute_run(run: Run, options: argparse.Namespace) -> Result:
    """Leaves report.json and the commands' output in a directory of `options.output`."""
    directory = options.output / run.get_name()
    directory.mkdir(parents=True, exist_ok=True)
    command = [options.program, options.runtime, run.scenario, "--output", directory]
    if run.seed is not None:
        command += ["--seed", str(run.seed)]
    if options.duration_s is not None:
        command += ["--duration-s", options.duration_s]
    for override in options.set:
        command += ["--set", override]

    start_time = time.monotonic()
    log_path = directory / "output.log"
    with log_path.open("w") as log:
        def run_command(arguments: list[Any]) -> bool:
            return subprocess.run(arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log).returncode == 0

        is_completed = run_command(command)
        is_check_passed = is_completed and run_command([options.program, "check", directory])
    if not options.keep_history and (directory / "history").is_dir():
        shutil.rmtree(directory / "history")
    status = "check passed" if is_check_passed else f"{'check' if is_completed else 'run'} FAILED, see {log_path}"
    print(f"{run.get_name()}: {time.monotonic() - start_time:.0f} s, {status}", file=sys.stderr)
    return Result(run, json.loads((directory / "report.json").read_text()) if is_completed else {}, is_check_passed)


def get_figure(report: dict[str, Any], field: str) -> float | None:
    """Returns the number at the dotted path `field`, or None. `violations` is the sum of all kinds."""
    value: Any = report
    for key in field.split("."):
        value = value.get(key) if isinstance(value, dict) else None
    if field == "violations" and isinstance(value, dict):
        value = sum(value.values())
    return float(value) if isinstance(value, (int, float)) else None


def meets_target(figure: float | None, target: dict[str, float]) -> bool:
    return figure is not None and target.get("min", figure) <= figure <= target.get("max", figure)


def format_range(figures: list[float | None]) -> str:
    numbers = [figure for figure in figures if figure is not None]
    parts = [" to ".join(dict.fromkeys(f"{bound(numbers):.6g}" for bound in (min, max)))] if numbers else []
    if len(numbers) < len(figures):
        parts.append(f"undefined in {len(figures) - len(numbers)}")
    return "; ".join(parts)


def format_verdict(miss_count: int, run_count: int) -> str:
    return f"**missed in {miss_count} of {run_count}**" if miss_count else "met"


def evaluate_scenario(results: list[Result], targets: Targets) -> tuple[list[list[str]], bool]:
    """Returns one scenario's table rows, and whether all its runs met all of `targets` and passed the check."""
    name = results[0].run.scenario.stem
    rows = []
    is_met = True
    for field, target in targets.items():
        figures = [get_figure(result.report, field) for result in results]
        miss_count = sum(not meets_target(figure, target) for figure in figures) if target else 0
        is_met &= miss_count == 0
        bounds = ", ".join(f"{'≥' if kind == 'min' else '≤'} {bound:g}" for kind, bound in target.items())
        verdict = format_verdict(miss_count, len(results)) if target else ""
        rows.append([name, f"`{field}`", bounds, format_range(figures), verdict])
    failure_count = sum(not result.is_check_passed for result in results)
    rows.append([name, "`ridgeline check`", "passes", f"{len(results) - failure_count} of {len(results)} passed",
                 format_verdict(failure_count, len(results))])
    return rows, is_met and failure_count == 0


def describe_hardware() -> str:
    model = re.search(r"^model name\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    memory_gib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    return f"{model[1] if model else os.uname().machine}, {len(os.sched_getaffinity(0))} cores, {memory_gib:.0f} GiB"


def parse_options(scenario_names: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", default=scenario_names,
                        help="a name in scenarios/ or a .toml file (default: all that have targets)")
    parser.add_argument("--runtime", choices=["simulate", "up"], default="simulate")
    seeds = parser.add_mutually_exclusive_group()
    seeds.add_argument("--fresh-seeds", type=int, default=2, metavar="COUNT",
                       help="random seeds to run beside each scenario's own (default: 2)")
    seeds.add_argument("--seed", type=int, action="append", help="run this seed instead of random ones; repeatable")
    parser.add_argument("--duration-s", metavar="N", help="replace the measured interval's length")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="override a scenario key; repeatable")
    parser.add_argument("--show", action="append", default=[], metavar="FIELD",
                        help="also list this report field, such as latency_ms.p50; repeatable")
    parser.add_argument("--jobs", type=int, default=1, metavar="COUNT", help="simultaneous runs (default: 1)")
    parser.add_argument("--output", type=Path, default=ROOT / "out" / "measure", metavar="DIR",
                        help="keeps each run's report and log (default: out/measure)")
    parser.add_argument("--keep-history", action="store_true", help="do not delete the runs' histories")
    parser.add_argument("--program", type=Path, help="the ridgeline program to run (default: build it with ./run)")
    options = parser.parse_args()

    if options.jobs < 1 or options.fresh_seeds < 0:
        parser.error("--jobs must be at least 1, and --fresh-seeds at least 0")
    options.scenarios = [Path(name) if name.endswith(".toml") else ROOT / "scenarios" / f"{name}.toml"
                         for name in options.scenarios]
    for path in options.scenarios + ([options.program] if options.program else []):
        if not path.is_file():
            parser.error(f"{path} does not exist")
    if len({scenario.stem for scenario in options.scenarios}) < len(options.scenarios):
        parser.error("each SCENARIO must have a different file name")
    return options


def main() -> int:
    scenario_targets: dict[str, Targets] = json.loads((ROOT / "scenarios" / "targets.json").read_text())
    options = parse_options(list(scenario_targets))
    if options.program is None:
        if subprocess.run([ROOT / "run", "--version"], stdout=subprocess.DEVNULL).returncode != 0:
            return 1
        options.program = ROOT / "build" / "bin" / "ridgeline"
    options.program = options.program.resolve()

    seeds = list(dict.fromkeys(options.seed or random.sample(range(1000, 1_000_000), options.fresh_seeds)))
    runs = [Run(scenario, seed) for scenario in options.scenarios for seed in [None, *seeds]]
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(lambda run: execute_run(run, options), runs))

    table = [["scenario", "figure", "target", "measured", "result"], ["---"] * 5]
    is_all_met = True
    for scenario in options.scenarios:
        targets: Targets = {**scenario_targets.get(scenario.stem, {}), "violations": {"max": 0}}
        if options.runtime == "up":
            targets["frame_drops.kernel"] = {"max": 0}
        for field in options.show:
            targets.setdefault(field, {})
        rows, is_met = evaluate_scenario([result for result in results if result.run.scenario == scenario], targets)
        table += rows
        is_all_met &= is_met

    print("\n".join(f"| {' | '.join(row)} |" for row in table))
    print(f"\nCommand: `{shlex.join(['tools/measure.py', *sys.argv[1:]])}`. Runtime: `{options.runtime}`.")
    print(f"Seeds: {', '.join(['the default of each scenario', *map(str, seeds)])}. Hardware: {describe_hardware()}.")
    return 0 if is_all_met else 1


if __name__ == "__main__":
    sys.exit(main())
