"""`ridgeline apply` on the real programs, with a camera in reserve mode."""

import unittest
from pathlib import Path

from fleet import FleetTestCase
from installation import wait_until


class ApplyReserveTest(FleetTestCase):
    SITES = {"G1": ["gateway", "", ""], "A1": ["archive", "", ""], "C1": ["camera", "G1", ""]}
    LIVE_CAMERAS = ["C1"]

    def test_files_without_a_trial_that_stop_the_camera_fail_the_command(self):
        fleet = self.fleet
        directory_name = fleet.nodes["C1"]["directory"]
        Path("reachable", directory_name).touch()
        Path("hosts", directory_name, "battery").write_text("9\n")
        Path("hosts", directory_name, "camera-power").symlink_to("/bin/true")
        fleet.settings += "reserve = {linger_s = 2, boot_timeout_s = 15}\n"
        fleet.apply_plan("--ssh-only")
        wait_until(lambda: fleet.get_camera("C1").get("stall_cause") == "reserve", "C1 is in reserve mode")
        fleet.video_sources["C1"] = "rtsp://127.0.0.1/stream"
        self.assertIn("and not now: C1 (camera_silent)", fleet.apply_plan("--ssh", "C1", expected_status=1))


if __name__ == "__main__":
    unittest.main(verbosity=2)
