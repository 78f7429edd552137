"""The reserve mode on the real programs, with a hook that starts and kills an RTSP camera."""

import datetime
import json
import signal
import tempfile
import time
import unittest
from pathlib import Path

from installation import BINARY_DIRECTORY, SITES, Installation, create_networks, run_command, wait_until

BOOT_S = 3
HOOK = """#!/bin/sh
cd '{directory}' || exit 1
echo "$1" >> hook.log
[ "$1" = off ] && [ -e hangs ] && sleep 1000
if [ "$1" = off ]; then
  kill -KILL "-$(cat camera.pid)" && rm camera.pid
elif [ ! -e camera.pid ]; then
  setsid sh -c 'sleep {boot_s}; "$0" "$1" none --port 8554; exit' '{server}' \\
    '( filesrc location=long.mp4 ! qtdemux ! rtph264pay name=pay0 )' > camera.log 2>&1 &
  echo $! > camera.pid
fi
"""


def format_time(offset_s=0):
    moment = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=offset_s)
    return moment.strftime("%Y-%m-%dT%H:%M:%S.%fZ")


class ReserveTest(unittest.TestCase):
    """The tests share one installation, and each starts with the camera C1 off."""

    @classmethod
    def setUpClass(cls):
        create_networks()
        directory = cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        installation = cls.installation = Installation(directory)
        cls.addClassCleanup(lambda: [installation.stop_process(name) for name in list(installation.processes)])
        run_command("ffmpeg", "-v", "error", "-stream_loop", "100", "-i", installation.video_path, "-c", "copy",
                    directory / "long.mp4")
        with open(directory / "settings.toml", "a") as settings:
            settings.write("reserve = {still_interval_s = 8, linger_s = 4, boot_timeout_s = 30}\n")
        installation.sites = {site: SITES[site] for site in ("G1", "G2", "R1", "R3", "A1")}
        installation.sites["C1"] = SITES["C1"] + ",rtsp://127.0.0.1:8554/video"
        host_directory = directory / "hosts/C1"
        host_directory.mkdir(parents=True)
        (host_directory / "battery").write_text("9\n")
        (host_directory / "camera-power").write_text(
            HOOK.format(directory=directory, boot_s=BOOT_S, server=BINARY_DIRECTORY / "test_rtsp_server"))
        (host_directory / "camera-power").chmod(0o700)
        installation.deploy_sites()

    def setUp(self):
        wait_until(lambda: self.has_state("reserve") and not self.is_camera_on(), "the camera is off")

    def is_camera_on(self):
        return (self.directory / "camera.pid").exists()

    def get_camera(self, gateway="G1"):
        return self.installation.get_camera("C1", gateway)

    def has_state(self, cause):
        return all(self.get_camera(gateway).get("stall_cause", "") == cause for gateway in ("G1", "G2"))

    def start_viewer(self, name, *options):
        """Returns a function that lists the viewer's events."""
        installation = self.installation
        installation.start_process(name, BINARY_DIRECTORY / "ridgeline", "watch", "C1", "--json", "--endpoints",
                                   installation.output_directory / "endpoints.json", *options)
        self.addCleanup(installation.stop_process, name)
        return lambda: [json.loads(line) for line in installation.get_log_path(name).read_text().split("\n")[:-1]]

    def send_request(self, path):
        return self.installation.send_request(path, self.installation.get_operator_token())

    def test_a_camera_in_reserve_mode_wakes_when_it_is_watched(self):
        read_events = self.start_viewer("watch")
        wait_until(lambda: any(event.get("state") == "live" for event in read_events()), "the viewer has video")
        operation_count = len((self.directory / "hook.log").read_text().split())
        time.sleep(10)
        self.assertEqual(len((self.directory / "hook.log").read_text().split()), operation_count)
        self.assertEqual(read_events()[-1]["state"], "live")
        states = {event.get("state") or event["cause"] for event in read_events()}
        self.assertLessEqual(states, {"reserve", "reserve_waking", "live"})
        self.assertIn("reserve_waking", states)

    def test_a_recorder_wakes_nothing_and_stills_are_saved_but_never_live(self):
        installation = self.installation
        begin = format_time()
        read_events = self.start_viewer("recorder", "--recording")
        timeline_path = f"/cameras/0/timeline?begin={begin}&end="

        def read_timeline_with_two_stills():
            self.assertTrue(self.has_state("reserve"))
            timeline = installation.get_json(timeline_path + format_time(), "G2")
            return len(timeline["spans"]) >= 2 and timeline
        timeline = wait_until(read_timeline_with_two_stills, "two stills are saved")
        self.assertEqual({event["state"] for event in read_events()}, {"reserve"})
        self.assertLess(read_events()[-1]["still_age_ms"], 40_000)
        self.assertEqual([span["end"] for span in timeline["reserve"][:2]],
                         [span["begin"] for span in timeline["spans"][:2]])

        camera = self.get_camera()
        self.assertLess(camera["last_picture_age_ms"], 8000)
        for query in (f"at={camera['last_picture']}", "max_age_s=8"):
            status, picture = self.send_request(f"/api/v1/cameras/0/snapshot.jpg?{query}")
            self.assertEqual((status, picture[:2]), (200, b"\xff\xd8"), picture[:200])
        self.assertRegex(self.send_request("/metrics?all=true")[1].decode(), r"ridgeline_camera_reserve\{.*\} 1\n")
        status = installation.run_ridgeline("status", "--endpoints", installation.output_directory / "endpoints.json")
        self.assertRegex(status, r"C1 +reserve +\d+\.\d s")
        self.assertNotIn("reconnecting", installation.get_log_path("C1").read_text().rpartition("camera off")[2])

    def test_a_node_that_is_killed_or_stopped_switches_its_camera_on(self):
        installation = self.installation
        installation.start_node("C1")
        wait_until(lambda: self.get_camera()["reserve_fault"] == "node_restarted", "the restart is reported")
        installation.wait_until_live("C1")
        self.setUp()
        installation.stop_process("C1", signal.SIGTERM)
        self.assertTrue(self.is_camera_on())
        installation.start_node("C1")

    def test_a_hook_that_hangs_leaves_the_camera_on(self):
        installation = self.installation
        (self.directory / "hangs").touch()
        self.addCleanup(installation.start_node, "C1")
        self.addCleanup((self.directory / "hangs").unlink)
        wait_until(lambda: self.get_camera()["reserve_fault"] == "hook_failed", "the failure is reported")
        installation.wait_until_live("C1")
        self.assertIn("camera-power was killed; its timeout is 10 s", installation.get_log_path("C1").read_text())


if __name__ == "__main__":
    unittest.main(verbosity=2)
