#!/usr/bin/env python3
"""Runs SRT, RIST and Ridgeline over the same emulated chain in real time, and rewrites its table in results.md."""

import argparse
import itertools
import json
import math
import random
import shutil
import socket
import statistics
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))
from measurement import (ROOT, Run, add_run_options, build_default_program, describe_command,  # noqa: E402
                         describe_hardware, execute_run, format_overrides, format_table, parse_file_path,
                         parse_positive_integer, replace_section)

SCENARIO = ROOT / "scenarios" / "chain_86_percent.toml"
HOP_COUNT = tomllib.loads(SCENARIO.read_text())["topology"]["hop_count"]
FRAMES_PER_BLOCK = 6
DEADLINE_MS = 2000
TARGET_COMPLETE_RATIO = 0.99
# 31 settings, 12% apart, which a bisection covers in five runs. The last one leaves the path's delay to the deadline.
LATENCY_SETTINGS_MS = [round(60 * (1880 / 60) ** (index / 30)) for index in range(31)]
# RIST 0.2.7's tools exit early in about one run in a hundred, as from a corrupted heap. Such a run is repeated.
MAX_ATTEMPT_COUNT = 3
# Below the ephemeral range, so that no client socket takes a port before its listener starts.
PORTS = itertools.count(random.randrange(10000, 28000))


@dataclass(frozen=True)
class Peer:
    # The URL scheme.
    protocol: str
    name: str
    # URL parameters for both ends. `{latency}` marks the setting that is searched.
    parameters: str

    def make_commands(self, latency_ms: int, ports: dict[str, int]) -> list[list[str]]:
        """Returns the commands of the receiver and the sender."""
        address = {name: f"127.0.0.1:{port}" for name, port in ports.items()}
        query = self.parameters.format(latency=latency_ms)
        if self.protocol == "rist":
            query += "&session-timeout=60000"
            return [["ristreceiver", "-S", "0", "-v", "3", "-i", f"rist://@{address['receiver']}?{query}",
                     "-o", f"udp://{address['output']}"],
                    ["ristsender", "-S", "0", "-v", "3", "-i", f"udp://@{address['input']}",
                     "-o", f"rist://{address['chain']}?{query}"]]
        query += "&peeridletimeo=60000&payloadsize=1316"
        program = ["srt-live-transmit", "-loglevel:fatal", "-chunk:1316"]
        return [[*program, f"srt://{address['receiver']}?mode=listener&{query}", f"udp://{address['output']}"],
                [*program, f"udp://{address['input']}?rcvbuf=4000000", f"srt://{address['chain']}?{query}"]]


@dataclass(frozen=True)
class Links:
    name: str
    # The radio repeats a lost frame at once, for every transport.
    mac_retry_limit: int = 0
    # The peers' relays resend a frame until it is acked. Ridgeline has a link layer of its own.
    relay_retry_limit: int = 0


def make_rist_peer(request_interval_ms: int) -> Peer:
    # RIST repeats a request once per round trip, so a low `rtt-max` repeats it sooner, at a cost in airtime.
    return Peer("rist", f"RIST, `rtt-max={request_interval_ms}`", "buffer={latency}&congestion-control=0&"
                f"max-retries=100&reorder-buffer=1&rtt-min=3&rtt-max={request_interval_ms}")


# journal/peers.md lists the settings that these beat.
SRT = Peer("srt", "SRT", "latency={latency}&retransmitalgo=0")
SRT_FEC = Peer("srt", "SRT, FEC", SRT.parameters + "&packetfilter=fec,cols:10,rows:5,layout:staircase,arq:always")
SRT_UNBUFFERED = Peer("srt", "SRT, unbuffered", "tsbpdmode=0&tlpktdrop=0&retransmitalgo=0")
RAW_PEERS = [SRT, SRT_FEC, SRT_UNBUFFERED, make_rist_peer(20), make_rist_peer(5)]
RETRY_PEERS = [SRT, SRT_UNBUFFERED, make_rist_peer(5)]
RAW_LINKS = Links("raw links")
# 7 is 802.11's default, and 100 acked retries outlast every fade.
PEERS = {RAW_LINKS: RAW_PEERS, Links("7 MAC retries", mac_retry_limit=7): RETRY_PEERS,
         Links("7 acked retries", relay_retry_limit=7): RETRY_PEERS,
         Links("100 acked retries", relay_retry_limit=100): RETRY_PEERS}


@dataclass(frozen=True)
class Outcome:
    name: str
    complete_ratio: float
    # Over the frames that met the deadline; infinite without any.
    p99_latency_ms: float
    # Bytes on the air per video byte and hop.
    airtime_ratio: float
    # The longest time for which the host did not run `peer_chain`.
    max_stall_ms: float = 0

    def is_complete(self) -> bool:
        return self.complete_ratio >= TARGET_COMPLETE_RATIO

    def get_rank(self) -> tuple[float, float]:
        """Lower is better: delivery up to the target, then latency."""
        return -min(self.complete_ratio, TARGET_COMPLETE_RATIO), self.p99_latency_ms

    def format_figures(self) -> list[str]:
        latency = f"{self.p99_latency_ms:.0f}" if math.isfinite(self.p99_latency_ms) else "-"
        return [f"{self.complete_ratio:.1%}", latency, f"{self.airtime_ratio:.2f}"]


def make_outcome(name: str, frame_latencies_ms: list[float | None], airtime_bytes: int, video_bytes: int,
                 max_stall_ms: float = 0) -> Outcome:
    """The one definition of the figures, for every transport. A lost frame's latency is None."""
    latencies = [math.inf if latency is None else latency for latency in frame_latencies_ms]
    blocks = [latencies[index:index + FRAMES_PER_BLOCK] for index in range(0, len(latencies), FRAMES_PER_BLOCK)]
    on_time = sorted(latency for latency in latencies if latency <= DEADLINE_MS) or [math.inf]
    return Outcome(name, sum(max(block) <= DEADLINE_MS for block in blocks) / len(blocks),
                   on_time[math.ceil(0.99 * len(on_time)) - 1], airtime_bytes / video_bytes / HOP_COUNT, max_stall_ms)


def make_overrides(mac_retry_limit: int, loss_percent: int, options: argparse.Namespace) -> list[str]:
    link_loss = 1 - (1 - loss_percent / 100) ** (1 / HOP_COUNT)
    return [f"radio.loss=[{link_loss}, {link_loss}]", f"radio.mac_retry_limit={mac_retry_limit}",
            "video.substream_ratio=0", f"duration_s={options.duration_s}", "warmup_s=6", "drain_s=3"]


def get_chain_program(options: argparse.Namespace) -> Path:
    return Path(options.program).with_name("peer_chain")


def find_free_port() -> int:
    while True:
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            try:
                probe.bind(("127.0.0.1", port := next(PORTS)))
                return port
            except OSError:
                continue


def measure_peer(peer: Peer, latency_ms: int, links: Links, loss_percent: int, options: argparse.Namespace,
                 attempt_count: int = 1) -> Outcome:
    ports = {name: find_free_port() for name in ("input", "chain", "receiver", "output")}
    with ExitStack() as stack:
        processes = []
        for command in peer.make_commands(latency_ms, ports):
            processes.append(stack.enter_context(subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)))
            stack.callback(processes[-1].kill)
        report = json.loads(subprocess.check_output(
            [get_chain_program(options), SCENARIO, f"--retry-limit={links.relay_retry_limit}",
             *(f"--{name}-port={port}" for name, port in ports.items()),
             *format_overrides(make_overrides(links.mac_retry_limit, loss_percent, options) + options.set)]))
        errors = [f"{process.args!r} exited early with status {process.returncode}"
                  for process in processes if process.poll() is not None]
    if errors:
        if attempt_count == MAX_ATTEMPT_COUNT:
            raise RuntimeError(f"{errors[0]} on attempt {attempt_count}")
        sys.stderr.write(f"{errors[0]}; repeating the run\n")
        return measure_peer(peer, latency_ms, links, loss_percent, options, attempt_count + 1)
    name = f"{peer.name}, {latency_ms} ms" if "{latency}" in peer.parameters else peer.name
    outcome = make_outcome(name, **report)
    sys.stderr.write(f"{loss_percent}% loss, {links.name}, {outcome.name}: {', '.join(outcome.format_figures())}\n")
    return outcome


def search_latency(peer: Peer, links: Links, loss_percent: int, options: argparse.Namespace) -> Outcome:
    """Bisects for the lowest latency setting that delivers the target, and returns the best run."""
    settings = LATENCY_SETTINGS_MS if "{latency}" in peer.parameters else [0]
    outcomes = []
    while settings:
        middle = len(settings) // 2
        outcomes.append(measure_peer(peer, settings[middle], links, loss_percent, options))
        settings = settings[:middle] if outcomes[-1].is_complete() else settings[middle + 1:]
    return min(outcomes, key=Outcome.get_rank)


def measure_ridgeline(mac_retry_limit: int, loss_percent: int, options: argparse.Namespace) -> Outcome:
    overrides = format_overrides(make_overrides(mac_retry_limit, loss_percent, options))
    run = Run(SCENARIO, f"loss-{loss_percent}-mac-retries-{mac_retry_limit}", overrides, "up")
    result = execute_run(run, options, keeps_history=True)
    result.require_completion()
    delivery_times_us = {(event["block"], event["digest"]): event["frame_times_us"]
                         for event in result.read_events("viewer-0.jsonl", "delivered")}
    latencies_ms: list[float | None] = []
    video_bytes = 0
    for block in result.read_measured_blocks():
        video_bytes += block["bytes"]
        frame_times_us = delivery_times_us.get((block["block"], block["digest"]))
        for index in range(block["frames"]):
            capture_time_us = block["capture_us"] + block["duration_us"] * index / block["frames"]
            latencies_ms.append(None if frame_times_us is None else (frame_times_us[index] - capture_time_us) / 1000)
    if not latencies_ms:
        sys.exit(f"run {run.name}: the camera never connected; see {result.directory}")
    result.delete_history()
    airtime_bytes = result.report["node_counters"]["radio_airtime_bytes_total"]
    return make_outcome("Ridgeline", latencies_ms, airtime_bytes, video_bytes)


def format_verdict(ridgeline: Outcome, peer: Outcome) -> str:
    has_fewer_blocks = ridgeline.complete_ratio < peer.complete_ratio
    if not (ridgeline.is_complete() and peer.is_complete()):
        return f"{'**loses**' if has_fewer_blocks else 'wins'} on delivery"
    ratio = ridgeline.p99_latency_ms / peer.p99_latency_ms
    verdict = "**loses**" if ratio > 1.1 else "mixed" if has_fewer_blocks else "wins" if ratio < 0.9 else "ties"
    return f"{ratio:.2f}, {verdict}"


def write_table(ridgeline: dict[tuple[int, int], Outcome], peers: dict[tuple[int, Links, Peer], Outcome],
                options: argparse.Namespace) -> None:
    def find_best(loss_percent: int, links: Links) -> Outcome:
        return min((peers[loss_percent, links, peer] for peer in PEERS[links]), key=Outcome.get_rank)

    rows = []
    for links, loss in itertools.product(PEERS, options.loss):
        own, best = ridgeline[loss, links.mac_retry_limit], find_best(loss, links)
        rows.append([links.name, f"{loss}%", ", ".join(own.format_figures()), best.name,
                     ", ".join(best.format_figures()), format_verdict(own, best)])
    table = format_table(["links", "loss", "Ridgeline", "best peer", "its figures", "p99 ratio"], rows)
    stalls_ms = [outcome.max_stall_ms for outcome in peers.values()]
    replace_section(options.page, "peers", f"{table}\n\nCommand: `{describe_command()}`. One run of "
                    f"{options.duration_s} s per row. Hardware: {describe_hardware()}.\n"
                    f"The host's longest stall in a peer's run was {statistics.median(stalls_ms):.0f} ms in the median "
                    f"run and {max(stalls_ms):.0f} ms in the worst.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loss", type=int, choices=range(100), nargs="+", default=[10, 30, 46, 86], metavar="PERCENT",
                        help="end-to-end loss of the raw links (default: 10 30 46 86)")
    parser.add_argument("--duration-s", type=parse_positive_integer, default=40, metavar="N",
                        help="measured length of each run (default: 40)")
    parser.add_argument("--page", type=parse_file_path, default=ROOT / "docs" / "results.md", metavar="FILE",
                        help="the page to rewrite (default: docs/results.md)")
    add_run_options(parser, "peers", default_job_count=None)
    options = parser.parse_args()
    if options.program is None:
        subprocess.run(["bash", "-ec", "source tools/build.sh; install_packages product test; "
                        "build_target build peer_chain RIDGELINE_BUILD_TESTS:BOOL=ON"], cwd=ROOT, check=True)
    build_default_program(options)
    for program in ("srt-live-transmit", "ristsender", str(get_chain_program(options))):
        if not shutil.which(program):
            parser.error(f"{program} is missing; run without --program to install and build it")

    peer_cases = [(loss, links, peer) for loss in options.loss for links in PEERS for peer in PEERS[links]]
    ridgeline_cases = {(loss, links.mac_retry_limit) for loss, links, _ in peer_cases}
    with ThreadPoolExecutor(len(ridgeline_cases) + len(peer_cases)) as executor:
        ridgeline = {(loss, limit): executor.submit(measure_ridgeline, limit, loss, options)
                     for loss, limit in ridgeline_cases}
        peers = {(loss, links, peer): executor.submit(search_latency, peer, links, loss, options)
                 for loss, links, peer in peer_cases}
    write_table({case: future.result() for case, future in ridgeline.items()},
                {case: future.result() for case, future in peers.items()}, options)


if __name__ == "__main__":
    main()
