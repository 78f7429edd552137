"""`ridgeline apply` and `ridgeline release` on the real programs, over 12 links that each lose 20%, with no IP route.

Each node has its own network namespace and a supervisor. Local commands stand in for ssh and rsync, and reach only the
hosts that have a wired address or are on the bench.
"""

import csv
import os
import random
import re
import signal
import subprocess
import tempfile
import tomllib
import unittest
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from installation import BINARY_DIRECTORY, Installation, create_networks, run_command, wait_until

CHAIN = ["G1", *(f"R{index}" for index in range(1, 12)), "C1"]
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
# Its IP camera has a web server and no video.
VIDEO_SOURCES = {"C3": "rtsp://127.0.0.1/stream"}
CAMERA_SERVER = """
import http.server

class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.path == "/onvif/device_service":
            print("rebooting" if b"SystemReboot" in body else body, flush=True)
            body = b"<Envelope><Body><SystemRebootResponse/></Body></Envelope>"
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

http.server.ThreadingHTTPServer(("127.0.0.1", 80), Handler).serve_forever()
"""


class Fleet(Installation):
    def __init__(self, directory):
        super().__init__(directory)
        self.settings = (directory / "settings.toml").read_text()
        self.revert_timeout_s = 120
        # Each site's role, the site that it links to, and its rate.
        self.sites = {"G1": ["gateway", "", ""], "A1": ["archive", "", ""], "SIDE": ["relay", "R3", ""]}
        for previous, site in zip(CHAIN, CHAIN[1:]):
            self.sites[site] = ["camera" if site == "C1" else "relay", previous, ""]
        for name in ("bin", "hosts", "reachable", "release"):
            (directory / name).mkdir()
        for name, text in (("ssh", SSH_STUB), ("rsync", RSYNC_STUB)):
            (directory / "bin" / name).write_text(text)
            (directory / "bin" / name).chmod(0o755)
        os.environ["PATH"] = f"{directory}/bin:{os.environ['PATH']}"
        os.chdir(directory)

    def write_plan(self):
        Path("settings.toml").write_text(
            self.settings + f"management = {{soak_s = 1, revert_timeout_s = {self.revert_timeout_s}}}\n")
        rows = ["id,role,latitude,longitude,links,rate_mbit_s,video_source"]
        for site, (role, parent, rate) in self.sites.items():
            hop = CHAIN.index(site) if site in CHAIN else CHAIN.index(parent or "G1") + 0.5
            links = [other for other, row in self.sites.items() if other == parent or row[1] == site]
            rows.append(f"{site},{role},{45 + hop / 50},-120,{';'.join(links)},{rate},{VIDEO_SOURCES.get(site, '')}")
        Path("sites.csv").write_text("\n".join(rows) + "\n")

    def run_operation(self, *arguments, expected_status=0):
        result = subprocess.run([BINARY_DIRECTORY / "ridgeline", *arguments], capture_output=True, text=True,
                                timeout=COMMAND_TIMEOUT_S)
        assert result.returncode == expected_status, f"{arguments}: {result.stdout}{result.stderr}"
        return result.stdout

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
            role, parent, _ = self.sites[site]
            if parent:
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
        return int(Path(f"{self.nodes[site]['directory']}.pid").read_text())

    def set_power(self, site, is_on):
        marker = Path(f"{self.nodes[site]['directory']}.enabled")
        if is_on:
            marker.touch()
        else:
            marker.unlink()
            os.kill(self.get_process_id(site), signal.SIGKILL)

    def read_running_program(self, site):
        return Path(f"/proc/{self.get_process_id(site)}/exe").read_bytes()

    def read_log(self, site):
        return self.get_log_path(site).read_text()

    def wait_until_live(self, *sites):
        wait_until(lambda: all(self.get_camera(site).get("live") for site in sites), f"{sites} are live")

    def wait_until_current(self):
        # Each node behind a returning one has its own wait.
        while nodes := self.get_json("/fleet")["files"]["nodes"]:
            wait_until(lambda: len(self.get_json("/fleet")["files"]["nodes"]) < len(nodes),
                       f"one of {nodes} is current")


class FleetTest(unittest.TestCase):
    """The tests share one installation, whose camera C1 each test leaves live."""

    @classmethod
    def setUpClass(cls):
        create_networks()
        cls.fleet = Fleet(Path(cls.enterClassContext(tempfile.TemporaryDirectory())))
        cls.addClassCleanup(lambda: [cls.fleet.stop_process(name) for name in list(cls.fleet.processes)])
        cls.addClassCleanup(lambda: [cls.fleet.set_power(site, False) for site in cls.fleet.nodes])
        cls.fleet.create_hosts()
        cls.fleet.apply_plan("--ssh-only")
        cls.fleet.end_bench_access()

    def setUp(self):
        self.fleet.wait_until_live("C1")
        self.fleet.revert_timeout_s = 120
        self.fleet.apply_plan()
        self.fleet.wait_until_current()

    def test_adding_a_camera_is_one_command(self):
        fleet = self.fleet
        fleet.sites["C2"] = ["camera", "R9", ""]
        fleet.create_hosts()
        fleet.apply_plan("--ssh", "C2")
        fleet.end_bench_access()
        fleet.wait_until_live("C1", "C2")
        self.assertEqual(os.listdir("output/pending"), [])

    def test_reboots_an_ip_camera_and_tunnels_to_its_page(self):
        fleet = self.fleet
        fleet.sites["C3"] = ["camera", "R11", ""]
        fleet.create_hosts()
        fleet.apply_plan("--ssh", "C3")
        fleet.end_bench_access()
        endpoints = ("--endpoints", "output/endpoints.json")
        for site in ("C3", "R3"):
            fleet.run_operation("node", "reboot-camera", site, *endpoints, expected_status=1)
        fleet.start_process("camera", "ip", "netns", "exec", "C3", "python3", "-c", CAMERA_SERVER)
        wait_until(lambda: run_command("ip", "netns", "exec", "C3", "ss", "-Hltn"), "the camera listens")
        fleet.run_operation("node", "reboot-camera", "C3", *endpoints)
        self.assertEqual(fleet.read_log("camera").count("rebooting"), 1)

        fleet.start_process("tunnel", BINARY_DIRECTORY / "ridgeline", "node", "tunnel", "C3", *endpoints)
        url = wait_until(lambda: re.search(r"http://\S+", fleet.read_log("tunnel")), "the tunnel is open")[0]

        def echo_body(body):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(url, body, timeout=COMMAND_TIMEOUT_S) as response:
                return response.read()

        bodies = [random.Random(size).randbytes(size) for size in (1, 3000, 80_000)]
        with ThreadPoolExecutor() as pool:
            self.assertTrue(list(pool.map(echo_body, bodies)) == bodies)
        fleet.stop_process("tunnel")

    def test_a_relay_whose_only_link_moves_while_it_is_dark_follows(self):
        fleet = self.fleet
        fleet.sites["MOVED"] = ["relay", "R1", ""]
        fleet.create_hosts()
        fleet.apply_plan("--ssh", "MOVED")
        fleet.end_bench_access()
        fleet.wait_until_current()
        fleet.set_power("MOVED", False)
        fleet.sites["MOVED"][1] = "R2"
        fleet.create_link("MOVED", "R2")
        fleet.write_plan()
        fleet.start_process("apply", BINARY_DIRECTORY / "ridgeline", "apply", "sites.csv", "output")
        wait_until(lambda: [node["site_id"] for node in fleet.get_json("/fleet")["files"]["nodes"]] == ["MOVED"],
                   "its neighbors have their new lists")
        fleet.set_power("MOVED", True)
        fleet.wait_until_current()
        self.assertEqual(fleet.processes.pop("apply").wait(COMMAND_TIMEOUT_S), 0)

    def test_a_change_that_cuts_a_relay_off_reverts(self):
        fleet = self.fleet
        fleet.revert_timeout_s = 5
        fleet.sites["R6"][2] = "0.001"
        self.addCleanup(fleet.sites["R6"].__setitem__, 2, "")
        fleet.apply_plan(expected_status=1)
        wait_until(lambda: [(node["site_id"], node["state"]) for node in fleet.get_json("/fleet")["files"]["nodes"]]
                   == [("R6", "reverted")], "R6 has reverted")
        fleet.wait_until_live("C1")

    def test_a_dark_relay_catches_up_after_a_revocation_and_the_revoked_one_cannot(self):
        fleet = self.fleet

        def has_mesh_key(site):
            key = tomllib.loads(Path("output/registry.toml").read_text())["mesh_key"]
            return key.encode() in Path("data", fleet.nodes[site]["directory"], "management/files-slots").read_bytes()

        self.assertTrue(has_mesh_key("SIDE"))
        fleet.set_power("R8", False)
        del fleet.sites["SIDE"]
        output = fleet.apply_plan("--remove", "SIDE")
        self.assertIn("step 3 of 3", output)
        self.assertRegex(output, "unreachable: .*R8")
        self.assertFalse(has_mesh_key("C1"))
        fleet.set_power("R8", True)
        fleet.wait_until_current()
        fleet.wait_until_live("C1")
        self.assertTrue(all(has_mesh_key(site) for site in CHAIN[1:]))
        self.assertIn("a neighbor has passed on a newer mesh key", fleet.read_log("C1"))
        self.assertFalse(has_mesh_key("SIDE"))
        self.assertNotIn("newer mesh key", fleet.read_log("SIDE"))

        # The row returns for new hardware, and the old node must stay out until it has the new files.
        fleet.sites["SIDE"] = ["relay", "R3", ""]
        self.assertIn("unreachable: SIDE", fleet.apply_plan())
        self.assertNotIn("newer mesh key", fleet.read_log("SIDE"))
        Path("reachable", fleet.nodes["SIDE"]["directory"]).touch()
        fleet.apply_plan("--ssh", "SIDE")
        fleet.end_bench_access()
        fleet.wait_until_current()

    def test_a_release_replaces_the_programs_and_one_that_exits_or_hangs_halts(self):
        fleet = self.fleet
        paths = {role: Path(f"release/ridgeline-{role}") for role in ("relay", "camera")}
        for path in paths.values():
            run_command("strip", "-o", path, BINARY_DIRECTORY / path.name)
        programs = {role: path.read_bytes() for role, path in paths.items()}
        if b"__asan_init" in programs["relay"]:
            self.skipTest("with sanitizers, the programs take 120 MB, and minutes to cross the chain")

        def assert_programs_run():
            fleet.wait_until_live("C1")
            for site in CHAIN[1:]:
                self.assertTrue(fleet.read_running_program(site) == programs[fleet.sites[site][0]], site)

        fleet.run_operation("release", "output", *paths.values())
        assert_programs_run()

        fleet.revert_timeout_s = 5
        fleet.apply_plan()
        for body in ("return 1;", "pause();"):
            source = f"#include <unistd.h>\nint main() {{ {body} }}"
            run_command("g++", "-x", "c++", "-o", paths["relay"], "-", input=source)
            self.assertIn("halted", fleet.run_operation("release", "output", paths["relay"], expected_status=1))
            reasons = wait_until(lambda: [node["reason"] for node in fleet.get_json("/fleet")["release"]["nodes"]
                                          if node["state"] == "reverted"], "the canary is back")
            self.assertEqual(reasons, ["it has started 3 times without a confirmation"])
            assert_programs_run()
        fleet.run_operation("release", "output", "--cancel")


if __name__ == "__main__":
    unittest.main(verbosity=2)
