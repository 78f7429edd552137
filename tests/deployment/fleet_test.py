"""`ridgeline apply` and `ridgeline release` on the real programs, over 12 lossy links."""

import json
import os
import random
import re
import time
import unittest
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import COMMAND_TIMEOUT_S, FleetTestCase
from installation import BINARY_DIRECTORY, run_command, wait_until

CHAIN = ["G1", *(f"R{index}" for index in range(1, 12)), "C1"]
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


class FleetTest(FleetTestCase):
    SITES = {"G1": ["gateway", "", ""], "A1": ["archive", "", ""], "SIDE": ["relay", "R3", ""]} | {
        site: ["camera" if site == "C1" else "relay", previous, ""] for previous, site in zip(CHAIN, CHAIN[1:])}
    LIVE_CAMERAS = ["C1"]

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
        # Its IP camera has a web server and no video.
        fleet.video_sources["C3"] = "rtsp://127.0.0.1/stream"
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

    def test_a_setting_a_log_and_a_restart_reach_the_last_hop_and_calls_are_audited(self):
        fleet = self.fleet
        # Nothing listens on this port of the camera's own host.
        fleet.sites["C4"] = ["camera", "R11", ""]
        fleet.video_sources["C4"] = "rtsp://127.0.0.1/stream"
        fleet.create_hosts()
        fleet.sites["R11"][2] = "54.25"
        fleet.apply_plan("--ssh", "C4")
        fleet.end_bench_access()
        slots_path = Path("data", fleet.nodes["R11"]["directory"], "management/files-slots")
        self.assertIn(b"54.25", slots_path.read_bytes())

        endpoints = ("--endpoints", "output/endpoints.json")
        self.assertIn("last source error", fleet.run_operation("node", "log", "C4", *endpoints))
        restart_time = time.monotonic()
        fleet.run_operation("node", "restart", "R11", *endpoints)

        def has_restarted():
            status, body = fleet.send_request("/api/v1/nodes/R11/log", fleet.get_operator_token())
            return status == 200 and json.loads(body)["uptime_s"] < time.monotonic() - restart_time

        wait_until(has_restarted, "R11 has restarted")
        fleet.wait_until_live("C1")

        fleet.start_process("tunnel", BINARY_DIRECTORY / "ridgeline", "node", "tunnel", "C4", *endpoints)
        for action in ("read_node_log", "restart_node", "use_tunnel"):
            wait_until(lambda: any(action in path.read_text() for path in Path("data").glob("*/audit-*.jsonl")),
                       f"{action} is audited")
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
        counts = {site: fleet.read_log(site).count("applied the files") for site in ("R1", "R2")}
        fleet.start_process("apply", BINARY_DIRECTORY / "ridgeline", "apply", "sites.csv", "output")
        wait_until(lambda: all(fleet.read_log(site).count("applied the files") > counts[site] for site in counts),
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
        has_mesh_key = fleet.has_mesh_key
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
