#!/usr/bin/python3
"""Audits the promises from outside: runs clusters under random faults, and checks what real clients get.

It serves stamped H.264 over RTSP, and compares each API's answers with what it sent. It also falsifies histories, which
`ridgeline check` must reject.

Exits with status 1 on a finding, and keeps that run's output directory.
"""

import argparse
import asyncio
import json
import pickle
import random
import shutil
import signal
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import aiohttp

from api_clients import Clients, Record
from doctored_histories import find_undetected_edits
from doctored_records import find_undetected_record_edits
from fault_schedules import FAULT_DURATION_S, PROFILES, WARMUP_S, format_scenario
from hold_audit import add_hold, change_holds, list_holds
from media_checker import MediaChecker
from media_clients import MediaViewer, export_with_command, fetch_zip_exports
from rtsp_camera import BITRATE_KBIT_S, GOP_FRAME_COUNT, SUBSTREAM_GOP_FRAME_COUNT, RtspCamera, encode_clip

ROOT = Path(__file__).resolve().parents[2]
BACKFILL_TIMEOUT_S = 120


async def wait_for_backfill(clients: Clients) -> None:
    """Waits until every camera has reported under 1 s of unsaved video, or until BACKFILL_TIMEOUT_S."""
    deadline = time.monotonic() + BACKFILL_TIMEOUT_S
    pending_cameras = clients.record.backfilling_cameras
    pending_cameras.update(range(clients.camera_count))
    await asyncio.sleep(4)
    while pending_cameras and time.monotonic() < deadline:
        await asyncio.sleep(0.5)
        for camera, size_bytes in enumerate(await clients.fetch_camera_field("unsaved_bytes")):
            if size_bytes < BITRATE_KBIT_S * 125:
                pending_cameras.discard(camera)
    await asyncio.sleep(3)


async def run_clients(options: argparse.Namespace, profile: str, endpoints_path: Path, record: Record,
                      run_faults: Callable[[], Awaitable[None]], ca_path: Path | None = None) -> float:
    """Runs until the end of `run_faults` and of the backfill. Returns the cameras' median symbol loss."""
    endpoints = json.loads(endpoints_path.read_text())
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {endpoints['token']}"},
                                     connector=aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=ca_path)),
                                     timeout=aiohttp.ClientTimeout()) as session:
        clients = Clients(session, endpoints["gateways"], 0, record)
        clients.camera_count = len(await clients.fetch_camera_field("id"))
        if profile == "retention":
            cameras = list(range(clients.camera_count))
            await add_hold(clients, random.Random(options.seed), "whole run", cameras[::2], 7200)
            record.expiring_cameras.update(cameras[1::2])
        coroutines = [clients.record_own_stalls(), clients.watch_cameras("failover", 0, gateway_step=1),
                      clients.watch_cameras("slow", 0, block_delay_s=0.05), MediaViewer(clients).watch_cameras(),
                      fetch_zip_exports(clients, random.Random(options.seed)),
                      export_with_command(clients, options.program, endpoints_path, random.Random(options.seed + 1))]
        if profile == "restarts":
            # After a camera node's start, the dates of its two streams differ most.
            coroutines += [clients.watch_live_ts(camera % len(clients.gateways), camera, "best")
                           for camera in range(clients.camera_count)]
        for gateway in range(len(clients.gateways)):
            coroutines += [clients.watch_cameras("fixed", gateway), clients.watch_live_ts(gateway, gateway, "main"),
                           clients.watch_live_ts(gateway, 4 + 3 * gateway, "best"),
                           clients.watch_live_ts(gateway, 0, "substream"),
                           clients.watch_with_command(options.program, endpoints_path, gateway, "main"),
                           clients.watch_with_command(options.program, endpoints_path, 4 + gateway, "best"),
                           clients.read_random_ranges(random.Random(options.seed + gateway)),
                           clients.fetch_snapshots(gateway), clients.poll_readiness(gateway),
                           change_holds(clients, random.Random(f"holds {options.seed} {gateway}")),
                           list_holds(clients, clients.gateways[gateway])]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(coroutine) for coroutine in coroutines]
            await run_faults()
            if profile != "coding":
                await wait_for_backfill(clients)
            # aiohttp loses a cancellation that coincides with one of its timeouts.
            while any([task.cancel() for task in tasks]):
                await asyncio.sleep(0.5)
        await clients.read_whole_archive()
        return statistics.median(await clients.fetch_camera_field("symbol_loss"))


async def audit_profile(options: argparse.Namespace, profile: str, source: RtspCamera,
                        directory: Path) -> MediaChecker:
    server = await asyncio.start_server(source.serve_connection, "127.0.0.1", 0)
    source_url = f"rtsp://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    video_keys = f'source = "{source_url}/main", substream_source = "{source_url}/substream"'
    scenario = format_scenario(profile, options.seed, video_keys, options.viewer_gateway_count)
    (directory / "scenario.toml").write_text(scenario)
    with (directory / "up.log").open("w") as log:
        cluster = await asyncio.create_subprocess_exec(options.program, "up", directory / "scenario.toml", "--output",
                                                       directory, stdout=log, stderr=log)
    try:
        while not (directory / "endpoints.json").exists():
            if cluster.returncode is not None:
                raise RuntimeError(f"ridgeline up exited with status {cluster.returncode}; see {log.name}")
            await asyncio.sleep(0.05)
        record = Record(source, utc_offset_s=time.time() - time.monotonic())
        start_time = time.monotonic() + WARMUP_S
        symbol_loss = await run_clients(options, profile, directory / "endpoints.json", record,
                                        lambda: asyncio.sleep(WARMUP_S + FAULT_DURATION_S))
    finally:
        if cluster.returncode is None:
            cluster.send_signal(signal.SIGINT)
        await cluster.wait()
        server.close()

    arguments = (record, directory, (start_time, start_time + FAULT_DURATION_S))
    (directory / "record.pickle").write_bytes(pickle.dumps(arguments))
    checker = MediaChecker(*arguments)
    checker.figures["symbol_loss"] = symbol_loss
    for check in (checker.check_connections, checker.check_media, checker.check_streams, checker.check_snapshots,
                  checker.check_archive, checker.check_zip_exports, checker.check_dates, checker.check_freezes,
                  checker.check_timelines, checker.check_holds, checker.measure_main_stream_gaps):
        check()
    if profile == "coding":
        checker.check_decoding()
    else:
        checker.check_backfill()
    for name in find_undetected_record_edits(checker):
        checker.findings["doctored record"].append(f"no finding for: {name}")
    if cluster.returncode != 0:
        checker.findings["cluster"].append(f"ridgeline up exited with status {cluster.returncode}; see {log.name}")
    verdicts = subprocess.run([options.program, "check", directory], capture_output=True, text=True)
    if verdicts.returncode != 0:
        checker.findings["ridgeline check"] += [line for line in verdicts.stdout.splitlines()
                                                if "VIOLATED" in line or "cannot pass" in line] or [verdicts.stderr]
    overload = json.loads((directory / "report.json").read_text())["hosts"][0]["overload"]
    if overload:
        print(f"warning: the host was overloaded, which can cause findings about time: {overload}", flush=True)
    if (stall_s := max((end - start for start, end in record.own_stalls), default=0)) > 1:
        print(f"warning: the audit, and with it every video source, did not run for {stall_s:.1f} s", flush=True)
    return checker


def encode_clips() -> tuple[list[list[bytes]], list[list[bytes]]]:
    return (encode_clip("640x360", BITRATE_KBIT_S, GOP_FRAME_COUNT),
            encode_clip("256x144", BITRATE_KBIT_S // 10, SUBSTREAM_GOP_FRAME_COUNT))


def report_findings(label: str, checker: MediaChecker, directory: Path) -> bool:
    """Returns whether there is a finding. Otherwise it deletes `directory`."""
    figures = ", ".join(f"{name} {value:.5g}" for name, value in checker.figures.items())
    print(f"{label}: {figures}", flush=True)
    for kind, details in checker.findings.items():
        print(f"  FINDING {kind} ({len(details)}): {details[0]}", flush=True)
    if checker.findings:
        (directory / "findings.json").write_text(json.dumps(checker.findings, indent=1))
    else:
        shutil.rmtree(directory, ignore_errors=True)
    return bool(checker.findings)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: random")
    parser.add_argument("--profile", action="append", choices=PROFILES, help="repeatable; default: all")
    parser.add_argument("--viewer-gateway-count", type=int, default=0, help="gateways without a radio; default: 0")
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "bin" / "ridgeline")
    parser.add_argument("--output", type=Path, default=ROOT / "out" / "audit", help="output directory")
    options = parser.parse_args()
    if not options.program.is_file():
        parser.error(f"--program {options.program} does not exist; ./run --help builds it")

    options.output.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=options.output) as temporary_directory:
        undetected_edits = find_undetected_edits(options.program, Path(temporary_directory), options.seed)
    for edit in undetected_edits:
        print(f"FINDING doctored history: {edit}", flush=True)

    clips = encode_clips()
    has_finding = bool(undetected_edits)
    for profile in options.profile or PROFILES:
        directory = options.output / f"{profile}-{options.seed}"
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir(parents=True)
        checker = asyncio.run(audit_profile(options, profile, RtspCamera(*clips), directory))
        has_finding |= report_findings(f"--profile {profile} --seed {options.seed}", checker, directory)
    return int(has_finding)


if __name__ == "__main__":
    sys.exit(main())
