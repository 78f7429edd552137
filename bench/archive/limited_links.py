#!/usr/bin/env python3
"""Runs three ridgeline-archive processes at the valley's load, each behind a rate-limited link.

One node is wiped and rebuilds, others are paused, and the gateways send a burst. The exit status is 0 if every backlog
drains. All traffic stays in private network namespaces, and the data is deleted at the end.
"""
import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

LIVE_MB_S = 75
# Of a full Ethernet frame, as tc counts it, less the TLS record overhead.
PAYLOAD_SHARE = 1448 / 1514 * 0.998
ADDRESSES = [f"10.99.0.{index + 10}" for index in range(3)]
PORT = 7401
DRAIN_TIMEOUT_S = 150


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True)


def wait_until(condition: Callable[[], bool], description: str) -> float:
    """Returns the seconds that it took."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() - start > DRAIN_TIMEOUT_S:
            sys.exit(f"timed out after {DRAIN_TIMEOUT_S} s: {description}")
        time.sleep(0.05)
    return time.monotonic() - start


def start_process(cleanup: contextlib.ExitStack, arguments: list[str], **options: Any) -> "subprocess.Popen[str]":
    process = subprocess.Popen(arguments, text=True, **options)
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


class ArchiveNode:
    """An archive process in a network namespace of its own."""

    def __init__(self, cleanup: contextlib.ExitStack, options: argparse.Namespace, directory: Path, index: int):
        self.cleanup = cleanup
        self.directory = directory / str(index)
        holder = start_process(cleanup, ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"],
                               stdout=subprocess.PIPE)
        assert holder.stdout
        holder.stdout.readline()
        enter = f"nsenter --net --target {holder.pid}"
        limit = f"root tbf rate {options.link_mbit_s}mbit burst 512k latency 20ms"
        run_command(f"ip link add name port{index} master bridge0 up type veth peer name eth0 netns {holder.pid}")
        run_command(f"{enter} ip address add {ADDRESSES[index]}/24 dev eth0")
        run_command(f"{enter} ip link set eth0 up")
        run_command(f"{enter} tc qdisc add dev eth0 {limit}")
        run_command(f"tc qdisc add dev port{index} {limit}")

        self.directory.mkdir()
        peers = "".join(f'"archive:{peer}" = "{ADDRESSES[peer]}:{PORT}"\n' for peer in range(3) if peer != index)
        (self.directory / "node.toml").write_text(
            f'node = "archive:{index}"\ndata_directory = "data"\narchive.segment_mib = {options.segment_mib}\n'
            f'[wired]\nlisten = "{ADDRESSES[index]}:{PORT}"\n[wired.peers]\n{peers}')
        (self.directory / "keys.toml").touch(0o600)
        (self.directory / "keys.toml").write_text(f'wired_key = "{"0" * 64}"\n')
        self.arguments = [*enter.split(), str(options.programs / "ridgeline-archive"),
                          str(self.directory / "node.toml")]
        self.start_program()

    def start_program(self) -> None:
        self.process = start_process(self.cleanup, self.arguments, stderr=subprocess.PIPE)
        self.read_log_line("starting")

    def read_log_line(self, marker: str) -> str:
        assert self.process.stderr
        for line in self.process.stderr:
            if marker in line:
                return line
            print(line, end="", file=sys.stderr)
        sys.exit(f"{self.arguments[-1]}: the node exited")

    def read_metric(self, name: str) -> float:
        self.process.send_signal(signal.SIGUSR1)
        return float(self.read_log_line(" metrics ").split(f" archive_{name}=")[1].split()[0])

    def wipe_disk(self) -> None:
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.directory / "data")
        self.start_program()


class Gateway:
    """An `archive_bench feed` process."""

    def __init__(self, cleanup: contextlib.ExitStack, options: argparse.Namespace, index: int):
        self.offered_count = 0
        self.unsaved_count = 0
        self.latencies_ms: list[float] = []
        self.process = start_process(
            cleanup, [str(options.programs / "archive_bench"), "feed", f"--gateway={index}",
                      f"--block-ms={options.block_ms}", *(f"--archive={address}:{PORT}" for address in ADDRESSES)],
            stdout=subprocess.PIPE)
        threading.Thread(target=self.read_reports, daemon=True).start()

    def read_reports(self) -> None:
        assert self.process.stdout
        for report in map(json.loads, self.process.stdout):
            self.offered_count, self.unsaved_count = report["offered_count"], report["unsaved_count"]
            self.latencies_ms += report["latencies_ms"]


def run_phases(options: argparse.Namespace, nodes: list[ArchiveNode], gateways: list[Gateway]) -> None:
    block_mb: float = LIVE_MB_S / 400 * options.block_ms / 1000
    spare_mb_s = options.link_mbit_s / 8 * PAYLOAD_SHARE - LIVE_MB_S

    def print_phase(name: str, result: str) -> None:
        latencies = sorted(latency for gateway in gateways for latency in gateway.latencies_ms)
        for gateway in gateways:
            gateway.latencies_ms = []
        print(f"{name}: {result}; to saved p50 {latencies[len(latencies) // 2]:.0f} ms, "
              f"p99 {latencies[len(latencies) * 99 // 100]:.0f} ms", flush=True)

    def measure_drain(name: str) -> None:
        time.sleep(0.3)
        drain_s = 0.3 + wait_until(lambda: sum(gateway.unsaved_count for gateway in gateways) * block_mb < 10, name)
        print_phase(name, f"saving caught up in {drain_s:.1f} s")

    def pause_nodes(indices: list[int], duration_s: float) -> None:
        for signal_number, delay_s in (signal.SIGSTOP, duration_s), (signal.SIGCONT, 0):
            for index in indices:
                nodes[index].process.send_signal(signal_number)
            time.sleep(delay_s)
        measure_drain(f"nodes {indices} paused for {duration_s} s")

    time.sleep(min(20, 20 * spare_mb_s / LIVE_MB_S + 2))
    print_phase("steady", f"{LIVE_MB_S} MB/s")
    nodes[0].wipe_disk()
    time.sleep(4)
    print_phase("node 0 wiped", "rebuilding")
    start, initial_count = time.monotonic(), nodes[0].read_metric("blocks_repaired_total")
    time.sleep(options.window_s)
    rate_mb_s = (nodes[0].read_metric("blocks_repaired_total") - initial_count) * block_mb / (time.monotonic() - start)
    print_phase("rebuild", f"{rate_mb_s:.1f} MB/s, {rate_mb_s / spare_mb_s:.0%} of the spare {spare_mb_s:.1f} MB/s")
    pause_nodes([1], 2)
    pause_nodes([1, 2], 1.2)
    for gateway in gateways:
        gateway.process.send_signal(signal.SIGUSR1)
    measure_drain("burst of 100 MB")

    def has_three_copies() -> bool:
        offered_count = sum(gateway.offered_count for gateway in gateways)
        return all(node.read_metric("reconciled") == 1 and node.read_metric("repair_backlog_blocks") == 0
                   and node.read_metric("blocks_committed_total") >= offered_count for node in nodes)

    print_phase("repair", f"three copies of every block after {wait_until(has_three_copies, 'repair'):.0f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="needs up to 30 GB")
    parser.add_argument("--link-mbit-s", type=int, default=1000, help="each node's, in each direction")
    parser.add_argument("--block-ms", type=int, default=500, help="the duration of a block")
    parser.add_argument("--segment-mib", type=int, default=1024, help="small enough for compaction to run")
    parser.add_argument("--window-s", type=float, default=10, help="over which the rebuild's rate is measured")
    parser.add_argument("--programs", type=Path, default=Path(__file__).resolve().parents[2] / "build" / "bin",
                        help="has ridgeline-archive and archive_bench")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.in_namespace:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, "--in-namespace"])
    run_command("ip link add name bridge0 up type bridge")
    run_command("ip address add 10.99.0.1/24 dev bridge0")
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        nodes = [ArchiveNode(cleanup, options, directory, index) for index in range(3)]
        wait_until(lambda: all(node.read_metric("reconciled") == 1 for node in nodes), "the nodes' start")
        run_phases(options, nodes, [Gateway(cleanup, options, index) for index in range(2)])


if __name__ == "__main__":
    main()
