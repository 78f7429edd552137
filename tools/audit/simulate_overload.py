#!/usr/bin/python3
"""Simulates the audit's `overload` schedules with synthetic video, free of the host's noise.

Exits with status 1 if `ridgeline check` fails or a picture freezes for over 5 s, and keeps those runs.
"""

import argparse
import json
import random
import shutil
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from fault_schedules import PROFILES, format_scenario
from rtsp_camera import FRAME_RATE

ROOT = Path(__file__).resolve().parents[2]
MAX_FREEZE_S = 5


def simulate_seed(options: argparse.Namespace, seed: int) -> tuple[float, bool]:
    """Returns the longest freeze in seconds, and whether `ridgeline check` passed."""
    directory = options.output / f"simulated-{options.profile}-{seed}"
    directory.mkdir(parents=True, exist_ok=True)
    scenario = format_scenario(options.profile, seed, f"frame_rate = {FRAME_RATE}", options.viewer_gateway_count)
    (directory / "scenario.toml").write_text(scenario)
    subprocess.run([options.program, "simulate", directory / "scenario.toml", "--duration-s", "55", "--set",
                    "drain_s=15", "--threads", "1", "--output", directory], check=True, capture_output=True)
    verdicts = subprocess.run([options.program, "check", directory], capture_output=True, text=True)
    report = json.loads((directory / "report.json").read_text())
    freeze_s = report["longest_freeze_ms"] / 1000
    print(f"seed {seed}: longest freeze {freeze_s:.1f} s, live ratio {report['live_ratio']:.3f}",
          *(line for line in verdicts.stdout.splitlines() if "VIOLATED" in line), flush=True)
    if verdicts.returncode == 0 and freeze_s <= MAX_FREEZE_S:
        shutil.rmtree(directory)
    return freeze_s, verdicts.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=random.randrange(10**6), help="default: random")
    parser.add_argument("--profile", choices=PROFILES, default="overload", help="default: overload")
    parser.add_argument("--seeds", type=int, default=100, help="default: 100")
    parser.add_argument("--jobs", type=int, default=4, help="default: 4")
    parser.add_argument("--viewer-gateway-count", type=int, default=0, help="gateways without a radio; default: 0")
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "bin" / "ridgeline")
    parser.add_argument("--output", type=Path, default=ROOT / "out" / "audit", help="output directory")
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as executor:
        freezes_s, passes = zip(*executor.map(partial(simulate_seed, options),
                                              range(options.first_seed, options.first_seed + options.seeds)))
    long_freeze_count = sum(freeze_s > MAX_FREEZE_S for freeze_s in freezes_s)
    print(f"{passes.count(False)} runs fail the check; {long_freeze_count} freeze for over {MAX_FREEZE_S} s; "
          f"median {statistics.median(freezes_s):.1f} s, longest {max(freezes_s):.1f} s")
    return int(long_freeze_count > 0 or not all(passes))


if __name__ == "__main__":
    sys.exit(main())
