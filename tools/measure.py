#!/usr/bin/env python3
"""Runs scenarios on their own and on fresh seeds, and prints a Markdown table of targets and measured ranges.

Exits with 0 if every run completed, passed `ridgeline check` and met its targets, and with 1 otherwise.
"""

import argparse
import json
import random
import sys

from measurement import (ROOT, Result, Run, add_run_options, build_default_program, count_cores, describe_command,
                         describe_hardware, execute_runs, format_table, parse_scenario_path)

# By report field: {"min": x}, {"max": x}, or {} for a field that is only shown.
Targets = dict[str, dict[str, float]]

TARGETS: dict[str, Targets] = json.loads((ROOT / "scenarios" / "targets.json").read_text())
# A target may precede the feature that its scenario needs.
RUNNABLE_SCENARIOS = [name for name in TARGETS if (ROOT / "scenarios" / f"{name}.toml").exists()]


def meets_target(figure: float | None, target: dict[str, float]) -> bool:
    return figure is not None and target.get("min", figure) <= figure <= target.get("max", figure)


def format_range(figures: list[float | None], separator: str = " to ") -> str:
    numbers = [figure for figure in figures if figure is not None]
    parts = [separator.join(dict.fromkeys(f"{bound(numbers):.6g}" for bound in (min, max)))] if numbers else []
    if len(numbers) < len(figures):
        parts.append(f"undefined in {len(figures) - len(numbers)}")
    return "; ".join(parts)


def format_bounds(target: dict[str, float]) -> str:
    return ", ".join(f"{'≥' if kind == 'min' else '≤'} {bound:g}" for kind, bound in target.items())


def format_verdict(miss_count: int, run_count: int) -> str:
    return f"**missed in {miss_count} of {run_count}**" if miss_count else "met"


def evaluate_scenario(results: list[Result], targets: Targets) -> tuple[list[list[str]], bool]:
    """Returns one scenario's table rows, and whether all its runs met all of `targets` and passed the check."""
    name = results[0].run.scenario.stem
    rows = []
    is_met = True
    for field, target in targets.items():
        figures = [result.get_figure(field) for result in results]
        miss_count = sum(not meets_target(figure, target) for figure in figures) if target else 0
        is_met &= miss_count == 0
        verdict = format_verdict(miss_count, len(results)) if target else ""
        rows.append([name, f"`{field}`", format_bounds(target), format_range(figures), verdict])
    failure_count = sum(not result.is_check_passed for result in results)
    rows.append([name, "`ridgeline check`", "passes", f"{len(results) - failure_count} of {len(results)} passed",
                 format_verdict(failure_count, len(results))])
    return rows, is_met and failure_count == 0


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", type=parse_scenario_path,
                        default=[parse_scenario_path(name) for name in RUNNABLE_SCENARIOS],
                        help="a name in scenarios/ or a .toml file (default: all that have targets)")
    parser.add_argument("--runtime", choices=["simulate", "up"], default="simulate")
    seeds = parser.add_mutually_exclusive_group()
    seeds.add_argument("--fresh-seeds", type=int, default=2, metavar="COUNT",
                       help="random seeds to run beside each scenario's own (default: 2)")
    seeds.add_argument("--seed", type=int, action="append", help="run this seed instead of random ones; repeatable")
    parser.add_argument("--duration-s", metavar="N", help="replace the measured interval's length")
    parser.add_argument("--show", action="append", default=[], metavar="FIELD",
                        help="also list this report field, such as latency_ms.p50; repeatable")
    parser.add_argument("--keep-history", action="store_true", help="do not delete the runs' histories")
    add_run_options(parser, "measure", default_job_count=1)
    options = parser.parse_args()

    if options.fresh_seeds < 0:
        parser.error(f"--fresh-seeds must be at least 0, got {options.fresh_seeds}")
    if len({scenario.stem for scenario in options.scenarios}) < len(options.scenarios):
        parser.error("each SCENARIO must have a different file name")
    return options


def main() -> int:
    options = parse_options()
    build_default_program(options)

    seeds = list(dict.fromkeys(options.seed or random.sample(range(1000, 1_000_000), options.fresh_seeds)))
    arguments = [] if options.duration_s is None else ["--duration-s", options.duration_s]
    if options.runtime == "simulate":
        arguments += ["--threads", str(max(1, count_cores() // options.jobs))]
    seed_arguments: dict[str, list[str]] = {"own": []}
    seed_arguments.update((str(seed), ["--seed", str(seed)]) for seed in seeds)
    runs = [Run(scenario, f"{scenario.stem}-{name}", arguments + seed_argument, options.runtime)
            for scenario in options.scenarios for name, seed_argument in seed_arguments.items()]
    results = execute_runs(runs, options, options.keep_history)

    table = []
    is_all_met = True
    for scenario in options.scenarios:
        targets: Targets = {**TARGETS.get(scenario.stem, {}), "violations": {"max": 0}}
        if options.runtime == "up":
            targets["frame_drops.kernel"] = {"max": 0}
        for field in options.show:
            targets.setdefault(field, {})
        rows, is_met = evaluate_scenario([result for result in results if result.run.scenario == scenario], targets)
        table += rows
        is_all_met &= is_met

    print(format_table(["scenario", "figure", "target", "measured", "result"], table))
    if missing_names := sorted(TARGETS.keys() - RUNNABLE_SCENARIOS):
        print(f"\nTargets without a scenario file, and so unmeasured: {', '.join(missing_names)}.")
    print(f"\nCommand: `{describe_command()}`. Runtime: `{options.runtime}`.")
    print(f"Seeds: {', '.join(['the default of each scenario', *map(str, seeds)])}. Hardware: {describe_hardware()}.")
    return 0 if is_all_met else 1


if __name__ == "__main__":
    sys.exit(main())
