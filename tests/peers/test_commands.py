"""Runs the commands that publish figures, at tiny sizes. RIDGELINE_PROGRAM names the ridgeline program."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ["RIDGELINE_PROGRAM"])
sys.path.insert(0, str(ROOT / "bench" / "peers"))
import compare  # noqa: E402


class ComparisonTest(unittest.TestCase):
    def test_one_lost_or_late_frame_spoils_its_block(self):
        outcome = compare.make_outcome("", [100] * 11 + [None] + [100] * 10 + [300, 2001], 2400, 100)
        self.assertEqual((outcome.complete_ratio, outcome.p99_latency_ms, outcome.airtime_ratio), (0.5, 300, 2))

    def test_search_finds_the_lowest_setting_that_delivers(self):
        def measure_peer(peer, latency_ms, *_):
            return compare.Outcome("", 1 if latency_ms >= threshold_ms else latency_ms / 10_000, latency_ms, 1)

        with mock.patch.object(compare, "measure_peer", measure_peer):
            for threshold_ms in [*compare.LATENCY_SETTINGS_MS, 5000]:
                self.assertEqual(compare.search_latency(compare.SRT, compare.RAW_LINKS, 0, None).p99_latency_ms,
                                 min(threshold_ms, compare.LATENCY_SETTINGS_MS[-1]))

    def test_lower_latency_does_not_win_with_worse_delivery(self):
        peer = compare.Outcome("", 1, 900, 1)
        self.assertEqual([compare.format_verdict(compare.Outcome("", ratio, 450, 1), peer) for ratio in (1, 0.99, 0.9)],
                         ["0.50, wins", "0.50, mixed", "**loses** on delivery"])

    def test_both_peers_repair_loss(self):
        options = argparse.Namespace(duration_s=3, set=[], program=PROGRAM)
        with ThreadPoolExecutor() as executor:
            for outcome in executor.map(lambda peer: compare.measure_peer(peer, 1000, compare.RAW_LINKS, 20, options),
                                        [compare.SRT, compare.make_rist_peer(20)]):
                self.assertGreater(outcome.complete_ratio, 0.5, outcome)
                self.assertGreater(outcome.p99_latency_ms, 1000, outcome)


class SimulationCommandTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_tool(self, name, *arguments):
        subprocess.run([ROOT / "tools" / name, "--program", PROGRAM, "--output", self.directory,
                        "--jobs", "2", "--set", "video.bitrate_kbit_s=100", "--set", "topology.camera_count=2",
                        "--set", "warmup_s=3", *arguments], check=True, capture_output=True)

    def test_merged_shards_replace_only_their_records_and_publish_misses(self):
        page = self.directory / "results.md"
        page.write_text((ROOT / "docs" / "results.md").read_text())
        small_map = ["--set", "duration_s=4", "--set", "topology.relay_count=40", "--set", "topology.width_km=8",
                     "--set", "topology.height_km=6", "--set", "topology.gateway_positions_km=[[2, 3]]",
                     "--set", "topology.camera_hops=[2, 4]"]
        self.run_tool("results.py", "goodput", "--only", "only/(0.3|4.0)", "--page", page, *small_map)
        texts = [text.strip() for text in ElementTree.parse(self.directory / "goodput.svg").getroot().itertext()]
        self.assertIn("no remedy", texts)

        shards = [self.directory / f"{index}.jsonl" for index in range(2)]
        for index, shard in enumerate(shards):
            self.run_tool("results.py", "scenarios", "--only", "chain_86", "--shard", f"{index}/2", "--save", shard,
                          "--set", "duration_s=8", "--set", "radio.hop_delay_ms=30")
        self.run_tool("results.py", "--page", page, "--merge", *shards, shards[0])
        records = list(map(json.loads, page.with_suffix(".jsonl").read_text().splitlines()))
        self.assertEqual([record["job"].rpartition("/")[2] for record in records], ["0", "1", "2", "0.3", "4.0"])
        self.assertEqual([record["seed"] is None for record in records], [False, False, False, True, True])
        self.assertRegex(page.read_text(), r"chain_86_percent .*`frame_latency_ms.p99` \S+ \(≤ 300\) in 3/3")

    def test_sweep_rewrites_only_the_tables_of_its_page(self):
        original = (ROOT / "journal" / "loss-sweep.md").read_text()
        page = self.directory / "page.md"
        page.write_text(original)
        self.run_tool("sweep_loss.py", "--page", page, "--duration-s", "4", "--set", "topology.hop_count=2")
        self.assertIn("One run of 4 s per row", page.read_text())
        self.assertEqual(page.read_text().count("\n"), original.count("\n"))
        self.assertEqual(page.read_text().rpartition("<!-- end")[2], original.rpartition("<!-- end")[2])
