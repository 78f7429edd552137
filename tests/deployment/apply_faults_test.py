"""`ridgeline apply` on the real programs, with changes that break something, and with gateways that fail."""

import os
import re
import time
import unittest
from pathlib import Path

from fleet import COMMAND_TIMEOUT_S, FleetTestCase
from installation import BINARY_DIRECTORY, wait_until


class ApplyFaultsTest(FleetTestCase):
    # Only G2 reaches R3 and C2.
    SITES = {"G1": ["gateway", "", ""], "G2": ["gateway", "", ""], "A1": ["archive", "", ""],
             "R1": ["relay", "G1 G2", ""], "R2": ["relay", "R1", ""], "C1": ["camera", "R2", ""],
             "R3": ["relay", "G2", ""], "C2": ["camera", "R3", ""]}
    LIVE_CAMERAS = ["C1", "C2"]

    def change_item(self, container, key, value):
        self.addCleanup(container.__setitem__, key, container[key])
        container[key] = value

    def assert_reverts(self, pattern):
        self.fleet.revert_timeout_s = 15
        self.assertRegex(self.fleet.apply_plan(expected_status=1), pattern)
        self.fleet.wait_until_live("C1")

    def test_a_video_source_that_sends_nothing_reverts(self):
        self.fleet.video_sources["C1"] = "rtsp://127.0.0.1/stream"
        self.addCleanup(self.fleet.video_sources.clear)
        self.assert_reverts(r"reverted: C1 \(the video of camera:0 has stopped: camera_silent\)")

    def test_a_rate_that_carries_calls_but_no_video_reverts(self):
        self.change_item(self.fleet.sites["R2"], 2, "0.06")
        self.assert_reverts(r"reverted: R2 \(the video of camera:0 has stopped")

    def test_a_link_that_is_dropped_by_mistake_reverts(self):
        # No radio reaches from R3 to R2.
        self.change_item(self.fleet.sites["R2"], 1, "R3")
        self.assert_reverts(r"reverted: R1 \(")

    def test_a_gateway_that_drops_a_link_by_mistake_fails_the_command(self):
        self.change_item(self.fleet.sites["R3"], 1, "G1")
        self.assertRegex(self.fleet.apply_plan(expected_status=1), r"(lost|reverted): R3 |and not now: C2")

    def test_a_new_port_needs_ssh_to_its_node_alone(self):
        fleet = self.fleet
        fleet.addresses["R1"] += ":7500"
        self.assertIn("Pass --ssh", fleet.apply_plan(expected_status=2))
        self.assertEqual(os.listdir("output/pending"), [])
        Path("reachable", fleet.nodes["R1"]["directory"]).touch()
        fleet.apply_plan("--ssh", "R1")
        fleet.end_bench_access()
        self.assertEqual(os.listdir("output/pending"), [])
        self.assertTrue(fleet.get_camera("C1")["live"])

    def test_a_gateway_that_is_down_delays_no_revocation_and_returns_with_its_old_files(self):
        fleet = self.fleet
        fleet.sites["SIDE"] = ["relay", "G2", ""]
        fleet.create_hosts()
        fleet.apply_plan("--ssh", "SIDE")
        fleet.end_bench_access()
        marker = Path("reachable", fleet.nodes["G2"]["directory"])
        marker.unlink()
        self.addCleanup(marker.touch)
        fleet.set_power("G2", False)
        del fleet.sites["SIDE"]
        self.assertIn("step 3 of 3", fleet.apply_plan("--remove", "SIDE", expected_status=1))
        self.assertEqual([fleet.has_mesh_key(site) for site in ("C1", "C2")], [True, False])
        fleet.set_power("G2", True)
        fleet.wait_until_current()
        fleet.wait_until_live("C1", "C2")
        self.assertEqual([fleet.has_mesh_key(site) for site in ("C2", "SIDE")], [True, False])
        wait_until(lambda: "no frame from gateway:1 is authentic" in fleet.read_log("SIDE"), "G2 has the new key")

    def test_gateways_restart_one_at_a_time(self):
        fleet = self.fleet
        fleet.settings = fleet.settings.replace("max_connection_count = ", "max_connection_count = 1")
        fleet.write_plan()
        process_ids = {site: fleet.get_process_id(site) for site in ("G1", "G2")}
        fleet.start_process("apply", BINARY_DIRECTORY / "ridgeline", "apply", "sites.csv", "output")
        restart_times = []
        for site, process_id in process_ids.items():
            wait_until(lambda: not Path(f"/proc/{process_id}").exists(), f"{site} has stopped")
            restart_times.append(time.monotonic())
        self.assertTrue(fleet.get_json("/status", "G1")["ready"])
        self.assertGreater(restart_times[1] - restart_times[0], 4)
        self.assertEqual(fleet.processes.pop("apply").wait(COMMAND_TIMEOUT_S), 0)

    def test_a_gateway_that_stays_down_after_its_restart_keeps_the_other_one_running(self):
        fleet = self.fleet
        process_id = fleet.get_process_id("G2")
        self.addCleanup(setattr, fleet, "settings", fleet.settings)
        # Only G2 has this address.
        address = fleet.nodes["G2"]["wired_address"].partition(":")[0]
        fleet.settings = fleet.settings.replace("http = {", f"http = {{bind_address = '{address}', ")
        fleet.settings = fleet.settings.replace("max_connection_count = ", "max_connection_count = 2")
        self.assertIn("gateway-1: not restarted", fleet.apply_plan(expected_status=1))
        self.assertEqual(fleet.get_process_id("G2"), process_id)
        self.assertTrue(fleet.get_camera("C1", "G2")["live"])

    def test_new_gateway_keys_need_no_ssh_and_shut_out_the_old_secret(self):
        fleet = self.fleet
        keys_path = Path("hosts", fleet.nodes["G2"]["directory"], "keys.toml")
        stolen_secret = re.search(r"management_secret = .*", keys_path.read_text())[0]
        fleet.apply_plan("--new-gateway-keys")
        self.assertEqual(os.listdir("output/pending"), [])
        self.assertTrue(all(fleet.get_camera(site)["live"] for site in self.LIVE_CAMERAS))
        self.assertTrue(all(map(fleet.has_mesh_key, ("R1", "R2", "R3", "C1", "C2"))))

        # Even a gateway with the new mesh key commands no node with the old secret.
        keys = keys_path.read_text()
        for text, expected_status in ((re.sub("management_secret = .*", stolen_secret, keys), 409), (keys, 200)):
            keys_path.write_text(text)
            process_id = fleet.get_process_id("G2")
            fleet.set_power("G2", False)
            fleet.set_power("G2", True)
            wait_until(lambda: fleet.get_process_id("G2") != process_id and fleet.get_camera("C2", "G2").get("live"),
                       "G2 is back")
            status = fleet.send_request("/api/v1/nodes/C2/log", fleet.get_operator_token(), "G2")[0]
            self.assertEqual(status, expected_status)


if __name__ == "__main__":
    unittest.main(verbosity=2)
