#!/usr/bin/env python3
"""Runs three archive nodes with 30 days of footage on emulated disks, at the valley's load of 75 MB/s.

The phases run in the given order. The first selects the disks, and `disks` needs a --directory of its own:
  disks     an SSD and twelve plain hard disks a node
  raid6-cache, raid10, raid6   one array a node
  no-delay  the same layout, without any delay
  steady    120 s, which cover two compactions and two expiries
  reads     the dispatchers' reads, through a real gateway
  restart   restarts one node with a cold index
  restart_all   the same for all nodes, as after a power loss
  reconcile     waits until every node has caught up
  refill    empties one node. Repair takes the newest footage first, so run it alone, on a new --directory.
  replace_disk  the same for one disk. It needs `disks`.

A summary comes last. It needs 12 GB in --directory, and generating 30 days there takes about 8 minutes.
"""
import random
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from typing import Any

import disk_cluster as cluster

START_UTC_S = 1_790_000_000
DAY_S = 86400
BLOCK_BYTES = 93_750
REFILL_PHASES = {"refill", "replace_disk"}
ARRAYS = {"no-delay": (0, 0, 2), "raid6-cache": (1, 1, 2), "raid10": (1, 0, 0), "raid6": (1, 0, 2),
          "disks": (1, 0, 2)}
ARCHIVES = {f"archive:{index}": f"127.0.0.1:{7410 + index}" for index in range(3)}


def format_time(offset_s: float) -> str:
    return datetime.fromtimestamp(START_UTC_S + offset_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"


def generate_archive(options: Any) -> None:
    """Does nothing if `options.directory` already has the data of all nodes."""
    if (options.directory / "archive-2" / "data").exists():
        return
    options.directory.mkdir(parents=True, exist_ok=True)
    video_path = options.directory / "video.mp4"
    command = ("ffmpeg -nostdin -v error -y -f lavfi -i testsrc2=s=1280x720:r=30:d=2,noise=alls=14:allf=u -c:v libx264 "
               "-preset veryfast -bf 0 -g 60 -sc_threshold 0 -b:v 1500k -minrate 1500k -maxrate 1500k -bufsize 900k")
    subprocess.run([*command.split(), video_path], check=True)
    subprocess.run([options.tools / "archive_bench", "generate-virtual", f"--directory={options.directory}",
                    f"--video={video_path}", f"--days={options.days}", *["--disks"] * options.has_disks],
                   check=True)
    for index in range(2):
        (options.directory / f"archive-{index}").mkdir()
        shutil.copytree(options.directory / "template", options.directory / f"archive-{index}" / "data")
    (options.directory / "archive-2").mkdir()
    shutil.move(options.directory / "template", options.directory / "archive-2" / "data")


class Experiment:
    def __init__(self, options: Any):
        gop_file = options.directory / ("zeros.bin" if REFILL_PHASES & set(options.phases) else "gop.bin")
        self.day_count, self.read_filter = options.days, options.reads
        self.summary: list[str] = []
        self.nodes = [cluster.ShimmedArchive(options, index, ARCHIVES, gop_file) for index in range(3)]
        self.gateway = cluster.Gateway(options.programs, options.directory, 0,
                                       {"gateway:0": "127.0.0.1:7400"} | ARCHIVES, 400)
        elapsed_s = cluster.wait_until(
            lambda: all(node.read_metrics()["archive_reconciled"] for node in self.nodes), 300)
        print(f"reconciled without delays after {elapsed_s} s")
        self.feed = cluster.Feed(options.tools, ARCHIVES)
        time.sleep(3)

    def select_array(self, name: str) -> None:
        print(f"=== {name}")
        is_delay_enabled, has_write_cache, parity_disk_count = ARRAYS[name]
        for node in self.nodes:
            node.set_fields(is_delay_enabled=is_delay_enabled, has_write_cache=has_write_cache,
                            parity_disk_count=parity_disk_count, is_index_cached=1)

    def measure_action(self, name: str, action: Callable[[], Any]) -> list[dict[str, float]]:
        """Prints the result of `action` and the live blocks' latency. Returns each node's counters per second."""
        before = [node.read_metrics() | node.read_fields() for node in self.nodes]
        position, start = self.feed.get_position(), time.monotonic()
        result = action()
        after = [node.read_metrics() | node.read_fields() for node in self.nodes]
        elapsed_s = time.monotonic() - start
        print(f"{name}: {result or ''}\n    live: {self.feed.summarize_since(position)}")
        p99_ms = cluster.get_percentile(self.feed.latencies_ms[position[2]:], 99)
        self.summary.append(f"{name}: {result or ''} [{p99_ms:.0f}]")
        return [{key: (new[key] - old.get(key, 0)) / elapsed_s for key in new} | {"elapsed_s": elapsed_s}
                for old, new in zip(before, after)]

    def print_node_rates(self, index: int, rates: dict[str, float]) -> None:
        megabytes = {key.removeprefix("archive_").removesuffix("_bytes").removesuffix("_total"): round(value / 1e6, 2)
                     for key, value in rates.items() if "bytes" in key and value > 1e4 and "used" not in key}
        disk_count = 10 + self.nodes[index].read_fields()["parity_disk_count"]
        print(f"    node {index}: MB/s {megabytes}; repaired "
              f"{rates.get('archive_blocks_repaired_total', 0) * BLOCK_BYTES / 1e6:.1f} MB/s\n"
              f"      syncs/s {rates['segment_sync_count']:.1f} + {rates['chunk_sync_count']:.1f} + "
              f"{rates['index_sync_count']:.2f}; seeks/s {rates['seek_count']:.0f}; disks busy "
              f"{rates['disk_busy_s'] / disk_count:.0%}, SSD {rates['ssd_busy_s']:.0%}; "
              f"main thread blocked: reads {rates['main_read_s']:.0%}, "
              f"commits {rates['main_write_s']:.0%}, index {rates['main_index_s']:.0%}; sealed segments "
              f"{self.nodes[index].read_metrics().get('archive_sealed_segments')}")

    def measure_steady(self) -> None:
        self.print_node_rates(0, self.measure_action("steady", lambda: time.sleep(120))[0])

    def download_target(self, camera: int, target: str, limit_s: float = 60) -> dict[str, Any]:
        return cluster.download_target(
            self.gateway.port, self.gateway.token, f"/api/v1/cameras/{camera}/{target}", limit_s)

    def export_range(self, duration_s: int, query: str, limit_s: float) -> str:
        begin_s = random.uniform(DAY_S, (self.day_count - 1) * DAY_S - duration_s)
        result = self.download_target(random.randrange(400), f"export.mp4?begin={format_time(begin_s)}"
                                      f"&end={format_time(begin_s + duration_s)}{query}", limit_s)
        return (f"status {result['status']}, {result['size_bytes'] / 1e6:.0f} MB in {result['elapsed_s']:.2f} s, "
                f"first byte {result['first_byte_s']:.2f} s{'' if result['is_complete'] else ', INCOMPLETE'}")

    def download_all(self, requests: list[tuple[int, str]], concurrency: int) -> str:
        start = time.monotonic()
        with ThreadPoolExecutor(concurrency) as pool:
            results = list(pool.map(lambda request: self.download_target(*request), requests))
        latencies = [result["elapsed_s"] * 1e3 for result in results]
        return (f"{sum(result['status'] == 200 for result in results)} of {len(results)} "
                f"in {time.monotonic() - start:.2f} s; "
                f"p50 {cluster.get_percentile(latencies, 50):.0f} ms, max {max(latencies):.0f} ms")

    def measure_reads(self) -> None:
        def draw_snapshot(gop_offset_s: float = 1.2) -> str:
            """By default the moment is outside a keyframe's block, as three in four are."""
            gop_start_s = random.randrange(DAY_S, (self.day_count - 1) * DAY_S, 2)
            return f"snapshot.jpg?width=320&at={format_time(gop_start_s + gop_offset_s)}"

        def export_concurrently() -> str:
            with ThreadPoolExecutor(8) as pool:
                results = pool.map(lambda _: self.export_range(6 * 3600, "", 12), range(8))
                return f"{sum(float(result.split()[2]) for result in results) / 12:.0f} MB/s"

        timeline = f"timeline?begin={format_time(0)}&end={format_time(30 * DAY_S)}"
        cameras = list(range(400))
        actions: dict[str, Callable[[], Any]] = {
            "seek, 30 in turn": lambda: self.download_all([(7, draw_snapshot()) for _ in range(30)], 1),
            "one moment of 50 cameras": lambda: self.download_all(
                list(zip(random.sample(cameras, 50), [draw_snapshot()] * 50)), 50),
            "one moment of 50 cameras, in a keyframe's block": lambda: self.download_all(
                list(zip(random.sample(cameras, 50), [draw_snapshot(0.2)] * 50)), 50),
            "one moment of 400 cameras": lambda: self.download_all(list(zip(cameras, [draw_snapshot()] * 400)), 16),
            "time-lapse of 24 h, 1,440 pictures": lambda: self.export_range(DAY_S, "&time_lapse_s=60", 150),
            "time-lapse of 7 days, 1,008 pictures": lambda: self.export_range(7 * DAY_S, "&time_lapse_s=600", 150),
            "export of 6 h": lambda: self.export_range(6 * 3600, "", 20),
            "8 exports": export_concurrently,
            "timeline of 30 days, cached index": lambda: self.download_all(
                [(camera, timeline) for camera in (1, 2, 3)], 1)}
        for name, action in actions.items():
            if not re.search(self.read_filter, name):
                continue
            cluster.wait_until(lambda: all(node.read_metrics()["archive_repair_backlog_blocks"] < 100
                                           for node in self.nodes), 10)
            rates = self.measure_action(name, action)
            print("    all nodes: " + ", ".join(
                f"{key} {sum(node[key] * node['elapsed_s'] for node in rates) / divisor:.0f}" for key, divisor in
                [("archive_bytes_served_total", 1e6), ("archive_blocks_repaired_total", 1e6 / BLOCK_BYTES),
                 ("archive_bytes_scrubbed_total", 1e6), ("chunk_read_bytes", 1e6),
                 ("device_read_bytes", 1e6), ("seek_count", 1)])
                + f"; disks busy {rates[0]['disk_busy_s'] / 12:.0%}; "
                f"main thread in reads {rates[0]['main_read_s']:.0%}")
        for node in self.nodes:
            node.set_fields(is_index_cached=0, cache_generation=time.time())

        def read_cold_timeline() -> str:
            result = self.download_all([(random.randrange(4, 400), timeline)], 1)
            # The delayed blocks are reported later.
            time.sleep(3)
            return result

        self.measure_action("timeline of 30 days, index not in the page cache", read_cold_timeline)
        for node in self.nodes:
            node.set_fields(is_index_cached=1)

    def restart_nodes(self, nodes: list[cluster.ShimmedArchive]) -> None:
        for node in nodes:
            node.stop_program()
            node.set_fields(is_index_cached=0)
        start = time.monotonic()
        for node in nodes:
            node.start_program()
        for node in nodes:
            node.read_metrics()
        print(f"restart of {len(nodes)} nodes: they answer after {time.monotonic() - start:.1f} s")
        self.print_node_rates(0, self.measure_action(f"reconciled after a boot of {len(nodes)}", lambda: (
            "unfinished after 60 s" if cluster.wait_until(
                lambda: all(node.read_metrics()["archive_reconciled"] for node in nodes), 60) is None
            else f"{time.monotonic() - start:.1f} s"))[0])
        for node in nodes:
            node.set_fields(is_index_cached=1)

    def measure_restart(self) -> None:
        self.restart_nodes(self.nodes[:1])

    def measure_restart_all(self) -> None:
        self.restart_nodes(self.nodes)

    def measure_reconcile(self) -> None:
        self.measure_action("reconcile", lambda: cluster.wait_until(
            lambda: all(node.read_metrics()["archive_reconciled"]
                        and node.read_metrics()["archive_repair_backlog_blocks"] < 100 for node in self.nodes), 120))

    def measure_refill(self) -> None:
        self.nodes[0].stop_program()
        data_directory = self.nodes[0].directory / "data"
        disk_directories = list(data_directory.glob("disk-*"))
        shutil.rmtree(data_directory)
        for directory in disk_directories:
            directory.mkdir(parents=True)
        self.nodes[0].start_program()
        time.sleep(20)
        self.measure_repair_rate()

    def measure_replace_disk(self) -> None:
        directory = self.nodes[0].directory / "data" / "disk-5"
        removed_directory = directory.rename(directory.with_name("removed"))
        directory.mkdir()
        shutil.rmtree(removed_directory)
        self.measure_action("seconds until the refill starts", lambda: cluster.wait_until(
            lambda: self.nodes[0].read_metrics()["archive_repair_backlog_blocks"] > 10_000, 600))
        self.print_node_rates(0, self.measure_action("seconds until its rows are dropped", lambda: cluster.wait_until(
            lambda: self.nodes[0].read_metrics()["archive_absent_files"] == 0, 1800))[0])
        time.sleep(20)
        self.measure_repair_rate()

    def measure_repair_rate(self) -> None:
        for _ in range(2):
            rates = self.measure_action("refill", lambda: time.sleep(45))
            self.summary[-1] += f" {rates[0]['archive_blocks_repaired_total'] * BLOCK_BYTES / 1e6:.0f} MB/s"
            for index in 0, 1:
                self.print_node_rates(index, rates[index])


def main() -> None:
    parser = cluster.make_parser(__doc__)
    parser.add_argument("phases", nargs="+", choices=[*ARRAYS, "steady", "reads", "restart", "restart_all",
                                                      "reconcile", *REFILL_PHASES])
    parser.add_argument("--days", type=int, default=30, help="of generated footage; `reads` needs 9")
    parser.add_argument("--reads", default="", help="a regular expression that selects reads by name")
    options = parser.parse_args()
    options.has_disks = "disks" in options.phases or (options.directory / "archive-2" / "data" / "disk-0").exists()
    if "reads" in options.phases and REFILL_PHASES & set(options.phases):
        parser.error("a refill uses footage of zeros, which `reads` cannot decode")
    generate_archive(options)
    experiment = Experiment(options)
    for phase in options.phases:
        if phase in ARRAYS:
            experiment.select_array(phase)
        else:
            getattr(experiment, f"measure_{phase}")()
    print("=== summary, with [p99 to saved, in ms]", *experiment.summary, sep="\n")
    print("whole run:", experiment.feed.summarize_since((0, 0, 0)))


if __name__ == "__main__":
    cluster.run_in_namespace(main)
