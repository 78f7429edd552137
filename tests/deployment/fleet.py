"""An installation that `ridgeline apply` manages, over links that each lose 20%, with no IP route.

Each node has its own network namespace and a supervisor. Local commands stand in for ssh and rsync, and reach only the
hosts that have a wired address or are on the bench.
"""

import contextlib
import csv
import os
import signal
import subprocess
import tempfile
import tomllib
import unittest
from pathlib import Path

from installation import BINARY_DIRECTORY, Installation, create_networks, run_command, wait_until

COMMAND_TIMEOUT_S = 600
LOSS_RULES = """table inet loss {
  chain input { type filter hook input priority 0; udp dport 7400 numgen random mod 100 < 20 drop; }
}"""
# Both end with the node's directory or unit.
RSYNC_STUB = """#!/bin/sh
name=$(basename "$4"); [ -e "reachable/$name" ] && cp -r --remove-destination "$4." "hosts/$name"
"""
SSH_STUB = """#!/bin/sh
name=$(echo "${2##*ridgeline-}" | tr @ -); [ -e "reachable/$name" ] || exit 255
case $2 in *reload*) kill -HUP "$(cat "$name.pid")" ;; *) [ ! -e "$name.pid" ] || kill "$(cat "$name.pid")" ;; esac
touch "$name.enabled"
"""
SUPERVISOR = """while sleep 0.2; do
  [ -e "$0.enabled" ] && sh -c 'echo $$ > "$0.pid"; exec "$1" "hosts/$0/node.toml"' "$0" "$1"
done"""


class Fleet(Installation):
    def __init__(self, directory, sites):
        super().__init__(directory)
        self.settings = (directory / "settings.toml").read_text()
        self.revert_timeout_s = 120
        # Each site's role, the sites nearer to a gateway that it links to, and its rate.
        self.sites = sites
        self.video_sources = {}
        self.addresses = {}
        self.latitudes = {}
        for name in ("bin", "hosts", "reachable", "release"):
            (directory / name).mkdir()
        for name, text in (("ssh", SSH_STUB), ("rsync", RSYNC_STUB)):
            (directory / "bin" / name).write_text(text)
            (directory / "bin" / name).chmod(0o755)
        os.environ["PATH"] = f"{directory}/bin:{os.environ['PATH']}"
        os.chdir(directory)

    def get_latitude(self, site):
        """A site stays where it is when its links change."""
        if site not in self.latitudes:
            self.latitudes[site] = max(map(self.get_latitude, self.sites[site][1].split()), default=45) + 0.02
        return self.latitudes[site]

    def write_plan(self):
        Path("settings.toml").write_text(
            self.settings + f"management = {{soak_s = 1, revert_timeout_s = {self.revert_timeout_s}}}\n")
        rows = ["id,role,latitude,longitude,links,rate_mbit_s,video_source,address"]
        for site, (role, parents, rate) in self.sites.items():
            links = [other for other, row in self.sites.items() if other in parents.split() or site in row[1].split()]
            address = self.addresses.setdefault(site, f"10.64.0.{len(self.addresses) + 1}" * (role != "archive"))
            rows.append(f"{site},{role},{self.get_latitude(site)},-120,{';'.join(links)},{rate},"
                        f"{self.video_sources.get(site, '')},{address}")
        Path("sites.csv").write_text("\n".join(rows) + "\n")

    def run_operation(self, *arguments, expected_status=0):
        result = subprocess.run([BINARY_DIRECTORY / "ridgeline", *arguments], capture_output=True, text=True,
                                timeout=COMMAND_TIMEOUT_S)
        assert result.returncode == expected_status, f"{arguments}: {result.stdout}{result.stderr}"
        return result.stdout + result.stderr

    def apply_plan(self, *options, expected_status=0):
        self.write_plan()
        return self.run_operation("apply", "sites.csv", "output", *options, expected_status=expected_status)

    def create_hosts(self):
        """Makes the new sites' hosts and links, and starts their supervisors. They are on the bench afterward."""
        self.write_plan()
        self.run_operation("provision", "sites.csv", "output")
        with open("output/nodes.csv") as node_list:
            rows = {row["id"]: row for row in csv.DictReader(node_list) if row["id"] not in self.nodes}
        self.nodes |= rows
        for site, row in rows.items():
            run_command("ip", "netns", "add", site)
            run_command("ip", "-netns", site, "link", "set", "lo", "up")
            run_command("ip", "netns", "exec", site, "nft", "-f", "-", input=LOSS_RULES)
            if row["wired_address"]:
                run_command("ip", "link", "add", f"{site}-wired", "up", "master", "wired", "type", "veth",
                            "peer", "name", "wired", "netns", site)
                self.start_interface(site, "wired", "wired_address")
        for site, row in rows.items():
            role, parents, _ = self.sites[site]
            for parent in parents.split():
                self.create_link(site, parent)
            Path("reachable", row["directory"]).touch()
            self.start_process(site, "ip", "netns", "exec", site, "sh", "-c", SUPERVISOR, row["directory"],
                               BINARY_DIRECTORY / f"ridgeline-{role}")

    def create_link(self, site, parent):
        run_command("ip", "link", "add", f"to-{parent}", "netns", site, "type", "veth",
                    "peer", "name", f"to-{site}", "netns", parent)
        self.start_interface(site, f"to-{parent}", "address")
        self.start_interface(parent, f"to-{site}", "address")

    def start_interface(self, site, name, column):
        address = self.nodes[site][column].partition(":")[0]
        run_command("ip", "-netns", site, "-batch", "-",
                    input=f"address add {address}/12 dev {name}\nlink set {name} up\n")

    def end_bench_access(self):
        for row in self.nodes.values():
            if not row["wired_address"]:
                Path("reachable", row["directory"]).unlink(missing_ok=True)

    def get_process_id(self, site):
        return int(wait_until(Path(f"{self.nodes[site]['directory']}.pid").read_text, f"{site} has a process"))

    def set_power(self, site, is_on):
        marker = Path(f"{self.nodes[site]['directory']}.enabled")
        if is_on:
            marker.touch()
        else:
            marker.unlink()
            # A program that cannot start has exited.
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.get_process_id(site), signal.SIGKILL)

    def read_running_program(self, site):
        return Path(f"/proc/{self.get_process_id(site)}/exe").read_bytes()

    def read_log(self, site):
        return self.get_log_path(site).read_text()

    def has_mesh_key(self, site):
        key = tomllib.loads(Path("output/registry.toml").read_text())["mesh_key"]
        return key.encode() in Path("data", self.nodes[site]["directory"], "management/files-slots").read_bytes()

    def wait_until_live(self, *sites):
        wait_until(lambda: all(self.get_camera(site).get("live") for site in sites), f"{sites} are live")

    def wait_until_current(self):
        # Each node behind a returning one has its own wait.
        while nodes := self.get_json("/fleet")["files"]["nodes"]:
            wait_until(lambda: len(self.get_json("/fleet")["files"]["nodes"]) < len(nodes),
                       f"one of {nodes} is current")


class FleetTestCase(unittest.TestCase):
    """The tests of a subclass share one installation of its SITES, whose LIVE_CAMERAS each test leaves live."""

    @classmethod
    def setUpClass(cls):
        create_networks()
        cls.fleet = Fleet(Path(cls.enterClassContext(tempfile.TemporaryDirectory())), cls.SITES)
        cls.addClassCleanup(lambda: [cls.fleet.stop_process(name) for name in list(cls.fleet.processes)])
        cls.addClassCleanup(lambda: [cls.fleet.set_power(site, False) for site in cls.fleet.nodes])
        cls.fleet.create_hosts()
        cls.fleet.apply_plan("--ssh-only")
        cls.fleet.end_bench_access()

    def setUp(self):
        self.fleet.revert_timeout_s = 120
        self.fleet.apply_plan()
        self.fleet.wait_until_live(*self.LIVE_CAMERAS)
        self.fleet.wait_until_current()
