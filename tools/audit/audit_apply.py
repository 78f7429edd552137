#!/usr/bin/python3
"""Audits an installation on real UDP sockets, while `ridgeline apply` changes it and nodes of every role fail.

It runs in its own namespaces, with the hosts of tests/deployment and the clients and checks of run_audit.py. It does
not know which cameras have a radio path, so it does not judge promise 5.

Exits with status 1 on a finding, and keeps that run's output directory.
"""

import argparse
import asyncio
import json
import os
import pickle
import random
import re
import shutil
import signal
import sys
import time
from collections import defaultdict
from contextlib import suppress
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import Any

from api_clients import Record
from media_checker import MediaChecker
from record_checker import TOLERANCE_S
from rtsp_camera import RtspCamera
from run_audit import ROOT, encode_clips, report_findings, run_clients

SOURCE_ADDRESS = "192.168.0.1"
SUBSTREAM_PORT = 8554
RELAY_PARENTS = {"R1": "G1 G2", "R2": "G1 G2", "R3": "R1 R2", "R4": "R1 R2", "R5": "R3 R4", "R6": "R3 R4",
                 "SOLE": "R1 R2"}
CAMERA_PARENTS = {f"C{index}": "R5 R6" if index % 2 else "R3 R4" for index in range(7)} | {"C7": "SOLE"}
ISOLATION_RULES = """table inet isolation {
  chain input { type filter hook input priority 0; iifname != { "lo", "source" } drop; }
  chain output { type filter hook output priority 0; oifname != { "lo", "source" } drop; }
}"""


class ApplyAudit:
    def __init__(self, seed: int, directory: Path, source: RtspCamera) -> None:
        # These modules read RIDGELINE_BINARY_DIRECTORY when they are imported.
        self.installation: Any = import_module("installation")
        self.installation.create_networks()
        sites = {"G1": ["gateway", "", ""], "G2": ["gateway", "", ""]} | {
            f"A{index}": ["archive", "", ""] for index in (1, 2, 3)} | {
            site: ["relay", parents, ""] for site, parents in RELAY_PARENTS.items()} | {
            site: ["camera", parents, ""] for site, parents in CAMERA_PARENTS.items()}
        self.fleet: Any = import_module("fleet").Fleet(directory, sites)
        self.fleet.revert_timeout_s = 20
        self.seed, self.directory, self.source = seed, directory, source
        self.revision = 0
        # The revision of the URL that each camera node has last connected to.
        self.camera_revisions: dict[str, int] = {}
        self.disk_loss_times: dict[str, float] = defaultdict(float)
        self.faults: list[dict[str, Any]] = []
        self.findings: list[str] = []
        self.statuses: list[int] = []
        self.window = (0.0, 0.0)

    async def serve_camera(self, revision: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        subnet = int(writer.get_extra_info("peername")[0].split(".")[2])
        self.camera_revisions[list(CAMERA_PARENTS)[subnet - 1]] = revision
        await self.source.serve_connection(reader, writer)

    async def advance_revision(self) -> None:
        """Changes every camera's URL and every relay's rate."""
        self.revision += 1
        port = SUBSTREAM_PORT + self.revision
        await asyncio.start_server(partial(self.serve_camera, self.revision), SOURCE_ADDRESS, port)
        self.fleet.settings = (f"data_directory = '{self.directory}/data'\n"
                               f"http.console_directory = '{self.directory}/console'\n"
                               f"video.source = 'rtsp://{SOURCE_ADDRESS}:{port}/main'\n"
                               f"video.substream_source = 'rtsp://{SOURCE_ADDRESS}:{SUBSTREAM_PORT}/substream'\n")
        for site in RELAY_PARENTS:
            self.fleet.sites[site][2] = str(40 + self.revision)

    async def install_nodes(self) -> None:
        run_ip = partial(self.installation.run_command, "ip")
        run_ip("address", "add", f"{SOURCE_ADDRESS}/32", "dev", "lo")
        await asyncio.start_server(self.source.serve_connection, SOURCE_ADDRESS, SUBSTREAM_PORT)
        await self.advance_revision()
        self.fleet.create_hosts()
        for subnet, site in enumerate(CAMERA_PARENTS, 1):
            run_ip("-batch", "-", input=f"link add {site} up type veth peer name source netns {site}\n"
                                        f"address add 192.168.{subnet}.1/24 dev {site}\n")
            run_ip("-netns", site, "-batch", "-", input=f"address add 192.168.{subnet}.2/24 dev source\n"
                   f"link set source up\nroute add {SOURCE_ADDRESS} via 192.168.{subnet}.1\n")
        await asyncio.to_thread(self.fleet.apply_plan, "--ssh-only")
        self.fleet.end_bench_access()
        await asyncio.to_thread(self.fleet.wait_until_live, *CAMERA_PARENTS)

    def signal_node(self, site: str, signal_number: int) -> None:
        with suppress(ProcessLookupError, ValueError):
            os.kill(int(Path(f"{self.fleet.nodes[site]['directory']}.pid").read_text()), signal_number)

    def record_fault(self, site: str, action: str, is_undo: bool) -> None:
        self.faults.append({"event": "fault", "time_us": time.monotonic_ns() // 1000, "action": action, "undo": is_undo,
                            "nodes": [self.fleet.nodes[site]["directory"].replace("-", ":")]})

    async def inject_fault(self, site: str, action: str, duration_s: float) -> None:
        name = self.fleet.nodes[site]["directory"]
        data_directory, ssh_marker = self.directory / "data" / name, Path("reachable", name)
        run_nft = partial(asyncio.to_thread, self.installation.run_command, "ip", "netns", "exec", site, "nft")
        has_ssh = ssh_marker.exists()
        ssh_marker.unlink(missing_ok=True)
        self.record_fault(site, action, False)
        if action == "isolate":
            await run_nft("-f", "-", input=ISOLATION_RULES)
            await asyncio.sleep(duration_s)
            await run_nft("delete", "table", "inet", "isolation")
        elif action == "pause":
            self.signal_node(site, signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            self.signal_node(site, signal.SIGCONT)
        else:
            Path(f"{name}.enabled").unlink()
            # The supervisor may be starting the node.
            for _ in range(2):
                self.signal_node(site, signal.SIGKILL)
                await asyncio.sleep(duration_s / 2)
            if action != "kill":
                self.disk_loss_times[site] = time.monotonic()
                await asyncio.to_thread(shutil.rmtree, data_directory, ignore_errors=True)
            if action == "rollback":
                await asyncio.to_thread(shutil.copytree, self.directory / "snapshots" / name, data_directory)
            Path(f"{name}.enabled").touch()
        self.record_fault(site, action, True)
        if has_ssh:
            ssh_marker.touch()

    async def inject_faults(self, sites: list[str], actions: str, mean_gap_s: float, stop: asyncio.Event) -> None:
        """One fault at a time among `sites`."""
        generator = random.Random(f"{self.seed} {sites}")
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), generator.uniform(0.2, 1.8) * mean_gap_s)
                return
            await self.inject_fault(generator.choice(sites), generator.choice(actions.split()),
                                    generator.choice([0.5, 1, 2.5, 4, 8]))

    async def run_apply(self, *options: str) -> tuple[int, str]:
        self.fleet.write_plan()
        start_time = time.monotonic()
        process = await asyncio.create_subprocess_exec(
            self.installation.BINARY_DIRECTORY / "ridgeline", "apply", "sites.csv", "output", *options,
            stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT)
        output = (await process.communicate())[0].decode()
        self.statuses.append(await process.wait())
        with open("apply.log", "a") as log:
            log.write(f"== {start_time - self.window[0]:.1f} to {time.monotonic() - self.window[0]:.1f} s: revision "
                      f"{self.revision} {options}, status {process.returncode}\n{output}")
        return self.statuses[-1], output

    async def apply_revision(self, *options: str) -> int:
        """After status 0, each node has its files, unless `apply` has named it or its disk was lost meanwhile."""
        await self.advance_revision()
        start_time = time.monotonic()
        status, output = await self.run_apply(*options)
        for site in [*RELAY_PARENTS, *CAMERA_PARENTS] if status == 0 else []:
            if self.disk_loss_times[site] > start_time or re.search(rf"unreachable.*\b{site}\b", output):
                continue
            slots = self.directory / "data" / self.fleet.nodes[site]["directory"] / "management" / "files-slots"
            if not (self.camera_revisions[site] == self.revision if site in CAMERA_PARENTS
                    else f"rate_mbit_s = {40 + self.revision}".encode() in slots.read_bytes()):
                self.findings.append(f"status 0, but {site} lacks revision {self.revision}")
        return status

    async def change_installation(self) -> None:
        for site, node in self.fleet.nodes.items():
            self.signal_node(site, signal.SIGSTOP)
            await asyncio.sleep(0.1)
            shutil.copytree(self.directory / "data" / node["directory"], Path("snapshots", node["directory"]))
            self.signal_node(site, signal.SIGCONT)
        self.window = (time.monotonic(), 0)
        stop, all_actions = asyncio.Event(), "kill pause isolate wipe rollback"
        # Promise 3 covers the loss of one disk. A crippled relay is found only by a camera that had video.
        groups = [(["A1"], all_actions, 20), (["A2", "A3"], "kill pause isolate", 20), (["G1", "G2"], all_actions, 15),
                  ([site for site in RELAY_PARENTS if site != "SOLE"], all_actions, 12),
                  (["C0", "C1"], all_actions, 25), (["C2", "C3", "C4"], "kill pause isolate", 20)]
        async with asyncio.TaskGroup() as group:
            for sites, actions, mean_gap_s in groups:
                group.create_task(self.inject_faults(sites, actions, mean_gap_s, stop))
            await self.apply_revision()
            self.fleet.sites["SOLE"][2] = "0.06"
            if (await self.run_apply())[0] == 0:
                self.findings.append("status 0 for a rate that carries no video")
            await self.apply_revision("--rotate-mesh-key")
            stop.set()
        await asyncio.sleep(10)
        if await self.apply_revision() != 0:
            self.findings.append("a harmless change fails after the last fault")
        self.window = (self.window[0], time.monotonic())


async def audit_installation(options: argparse.Namespace, directory: Path) -> MediaChecker:
    audit = ApplyAudit(options.seed, directory, RtspCamera(*encode_clips()))
    await audit.install_nodes()
    record = Record(audit.source, utc_offset_s=time.time() - time.monotonic())
    await run_clients(options, "apply", directory / "output" / "endpoints.json", record, audit.change_installation,
                      directory / "output" / "gateways.pem")
    (directory / "history").mkdir()
    (directory / "history" / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in audit.faults))
    (directory / "record.pickle").write_bytes(pickle.dumps((record, directory, audit.window)))
    checker = MediaChecker(record, directory, audit.window)
    # No client sees the quorum, so the final reads must have every block that the archive has returned.
    for read in record.reads:
        for block in read.blocks:
            checker.saved_times[read.camera][block.id] = audit.window[1]
    checker.figures |= {"faults": len(audit.faults) // 2, "duration_s": audit.window[1] - audit.window[0]}
    checker.figures |= {f"apply_{index}_status": status for index, status in enumerate(audit.statuses)}
    for check in (checker.check_connections, checker.check_media, checker.check_streams, checker.check_snapshots,
                  checker.check_archive, checker.check_zip_exports, checker.check_dates, checker.check_timelines,
                  checker.check_holds):
        check()
    checker.check_backfill(session_tail_s=TOLERANCE_S)
    for finding in audit.findings:
        checker.findings["apply"].append(finding)
    return checker


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: random")
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "bin" / "ridgeline")
    parser.add_argument("--output", type=Path, default=ROOT / "out" / "audit", help="output directory")
    options = parser.parse_args()
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--user", "--map-root-user", "--net", "--mount", "--pid", "--fork",
                              "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv])
    options.program = options.program.resolve()
    os.environ["RIDGELINE_BINARY_DIRECTORY"] = str(options.program.parent)
    sys.path.append(str(ROOT / "tests" / "deployment"))
    directory = options.output.resolve() / f"apply-{options.seed}"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    checker = asyncio.run(audit_installation(options, directory))
    print((directory / "apply.log").read_text())
    return int(report_findings(f"--seed {options.seed}", checker, directory))


if __name__ == "__main__":
    sys.exit(main())
