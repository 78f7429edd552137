#!/usr/bin/env python3
"""Compares the links of `ridgeline check-plan --terrain` with SPLAT! (Debian's splat), on a random sample.

Both use 5.8 GHz, masts of 10 m, 60% of the first Fresnel zone and 4/3 of the Earth's radius. Exits with 1 below 95%.
"""

import argparse
import csv
import json
import math
import random
import re
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

PROGRAM = Path(__file__).resolve().parent.parent / "build/bin/ridgeline"
# Just below the default range, so that every sampled pair is a link.
MAX_LENGTH_KM = 3.18
KM_PER_DEGREE = 111.2
FINE_TILE_BYTES = 2 * 3601**2
MIN_AGREEMENT = 0.95


class Site(NamedTuple):
    label: str
    role: str
    latitude: float
    longitude: float


def read_sites(path: Path) -> list[Site]:
    with path.open(newline="") as file:
        rows = [row for row in csv.DictReader(file) if row["latitude"]]
    return [Site(row["id"], row["role"], float(row["latitude"]), float(row["longitude"])) for row in rows]


def is_link(first: Site, second: Site) -> bool:
    east_deg = (first.longitude - second.longitude) * math.cos(math.radians(first.latitude))
    length_km = KM_PER_DEGREE * math.hypot(first.latitude - second.latitude, east_deg)
    return length_km < MAX_LENGTH_KM and "relay" in (first.role, second.role)


def is_obstructed_in_splat(link: tuple[Site, Site], program: str, tile_directory: str) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        for name, site in zip("ab", link):
            # SPLAT! counts longitudes westward.
            Path(directory, f"{name}.qth").write_text(f"{name}\n{site.latitude}\n{-site.longitude % 360}\n10m\n")
        options = ["-t", "a", "-r", "b", "-f", "5800", "-m", "1.333", "-fz", "60", "-metric", "-d", tile_directory]
        subprocess.run([program, *options], cwd=directory, capture_output=True, check=True)
        report = Path(directory, "a-to-b.txt").read_text(errors="replace")
    return re.search(r"to clear (all obstructions|60%)", report) is not None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sites", type=Path, help="a CSV file with id, role, latitude and longitude, and no masts")
    parser.add_argument("tiles", type=Path, nargs="+", help="uncompressed SRTM tiles of one resolution")
    parser.add_argument("--terrain", type=Path, help="the same elevations in another file, for check-plan")
    parser.add_argument("--count", type=int, default=500)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()

    terrain_options = [f"--terrain={path}" for path in ([arguments.terrain] if arguments.terrain else arguments.tiles)]
    command = [PROGRAM, "check-plan", arguments.sites, "--json", *terrain_options]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    obstructed_links = {frozenset(labels) for labels in report["obstructed_links"]}
    sites = read_sites(arguments.sites)
    links = [(first, second) for index, first in enumerate(sites) for second in sites[:index] if is_link(first, second)]
    sample = random.Random(arguments.seed).sample(links, min(arguments.count, len(links)))

    suffix = "-hd" if arguments.tiles[0].stat().st_size == FINE_TILE_BYTES else ""
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(3) as executor:
        for tile in arguments.tiles:
            Path(directory, tile.name).symlink_to(tile.resolve())
            command = [f"srtm2sdf{suffix}", "-d", "/dev/null", tile.name]
            subprocess.run(command, cwd=directory, capture_output=True, check=True)
        verdicts = list(executor.map(lambda link: is_obstructed_in_splat(link, f"splat{suffix}", directory), sample))
    counts = Counter(
        (frozenset(site.label for site in link) in obstructed_links, verdict) for link, verdict in zip(sample, verdicts)
    )
    agreement = (counts[True, True] + counts[False, False]) / len(sample)
    print(
        f"{agreement:.1%} of {len(sample)} links agree. Obstructed in both: {counts[True, True]}, "
        f"only in check-plan: {counts[True, False]}, only in SPLAT!: {counts[False, True]}"
    )
    return 0 if agreement >= MIN_AGREEMENT else 1


if __name__ == "__main__":
    sys.exit(main())
