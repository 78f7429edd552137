#!/usr/bin/env python3
"""Times the `ridgeline provision` that adds one camera to a large installation.

It has the valley's density and proportions. At 20,000 cameras, the output directory takes 2.5 GB.
"""

import argparse
import math
import random
import resource
import shutil
import subprocess
import time
from pathlib import Path

KM_PER_DEGREE = 111.2
AREA_KM2_PER_CAMERA = 7.5
COUNTS_PER_CAMERA = {"camera": 1, "relay": 5, "gateway": 1 / 200, "archive": 3 / 400}


def make_rows(camera_count: int) -> list[str]:
    generator = random.Random(1)
    side_deg = math.sqrt(camera_count * AREA_KM2_PER_CAMERA) / KM_PER_DEGREE
    return [f"{role}{index},{role},{generator.uniform(0, side_deg):.5f},{generator.uniform(0, side_deg):.5f}"
            for role, share in COUNTS_PER_CAMERA.items() for index in range(math.ceil(camera_count * share))]


def time_provisioning(program: Path, directory: Path, rows: list[str]) -> str:
    (directory / "sites.csv").write_text("id,role,latitude,longitude\n" + "\n".join(rows) + "\n")
    start_usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    start_time = time.monotonic()
    subprocess.run([program, "provision", directory / "sites.csv", directory / "output"], check=True,
                   stdout=subprocess.DEVNULL)
    duration_s = time.monotonic() - start_time
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    shutil.rmtree(directory / "output/pending")
    cpu_s = usage.ru_utime + usage.ru_stime - start_usage.ru_utime - start_usage.ru_stime
    return f"{duration_s:.2f} s, {cpu_s:.1f} s of CPU time"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="created if absent, and reused by later runs")
    parser.add_argument("--program", type=Path, default=Path("build/bin/ridgeline"))
    parser.add_argument("--cameras", type=int, default=20_000, help="for a new directory")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    sites_path = options.directory / "sites.csv"
    if not sites_path.exists():
        options.directory.mkdir(parents=True, exist_ok=True)
        (options.directory / "settings.toml").write_text("video.source = 'synthetic'\n")
        print("first run:", time_provisioning(options.program, options.directory, make_rows(options.cameras)))
    rows = sites_path.read_text().splitlines()[1:]
    for _ in range(options.repeats):
        position = rows[len(rows) % 100].split(",", 2)[2]
        rows.append(f"added{len(rows)},camera,{position}")
        print("one camera:", time_provisioning(options.program, options.directory, rows), flush=True)


if __name__ == "__main__":
    main()
