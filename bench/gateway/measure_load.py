#!/usr/bin/env python3
"""Runs load.toml in `up` for each given load, and prints the cores of the gateway's threads as a Markdown table."""

import argparse
import json
import subprocess
import tempfile
import time
import tomllib
from collections import Counter
from pathlib import Path

SCENARIO_PATH = Path(__file__).with_name("load.toml")
HEADER = ("| cameras | viewers | HTTP threads | protocol | decoder | wired | HTTP | PSS, MiB | on time | saved "
          "| p99, ms |")
THREAD_GROUPS = ("protocol", "decoder", "wired", "video")


def find_gateway(parent_pid: int) -> Path:
    for children_path in Path(f"/proc/{parent_pid}/task").glob("*/children"):
        for child_pid in children_path.read_text().split():
            if Path(f"/proc/{child_pid}/exe").resolve().name == "ridgeline-gateway":
                return Path(f"/proc/{child_pid}")
    raise SystemExit(f"process {parent_pid} has no ridgeline-gateway child")


def read_cpu_nanoseconds(process_directory: Path) -> Counter[str]:
    """Returns the CPU time by thread name."""
    nanoseconds: Counter[str] = Counter()
    for task in (process_directory / "task").iterdir():
        name = "protocol" if task.name == process_directory.name else (task / "comm").read_text().strip()
        nanoseconds[name] += int((task / "schedstat").read_text().split()[0])
    return nanoseconds


def measure_load(options: argparse.Namespace, load: str, output_directory: Path) -> str:
    camera_count, viewer_count, thread_count = load.split(",")
    scenario = tomllib.loads(SCENARIO_PATH.read_text())
    overrides = [f"topology.camera_count={camera_count}", f"viewers.count={viewer_count}",
                 f"gateway.thread_count={thread_count}", *options.set]
    command = [options.program, "up", SCENARIO_PATH, "--output", output_directory,
               *(f"--set={override}" for override in overrides)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as run:
        while not (output_directory / "endpoints.json").exists() and run.poll() is None:
            time.sleep(0.05)
        gateway = find_gateway(run.pid)
        time.sleep(scenario["warmup_s"])
        before = read_cpu_nanoseconds(gateway)
        time.sleep(scenario["duration_s"])
        nanoseconds = read_cpu_nanoseconds(gateway) - before
    cores = " | ".join(f"{nanoseconds[group] / 1e9 / scenario['duration_s']:.2f}" for group in THREAD_GROUPS)
    report = json.loads((output_directory / "report.json").read_text())
    return (f"| {camera_count} | {viewer_count} | {thread_count} | {cores} | {report['pss_mib']['gateway']:.0f} "
            f"| {report['on_time_ratio']:.4f} | {report['saved_ratio']:.4f} | {report['latency_ms']['p99']:.0f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loads", nargs="+", metavar="CAMERAS,VIEWERS,THREADS")
    parser.add_argument("--program", default=Path(__file__).parents[2] / "build/bin/ridgeline")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to `ridgeline up`")
    parser.add_argument("--data-directory", default="/dev/shm", help="takes about 16 MB per camera [%(default)s]")
    options = parser.parse_args()
    print(HEADER + "\n" + "| --- " * (HEADER.count("|") - 1) + "|")
    for load in options.loads:
        with tempfile.TemporaryDirectory(dir=options.data_directory) as output_directory:
            print(measure_load(options, load, Path(output_directory)), flush=True)


if __name__ == "__main__":
    main()
