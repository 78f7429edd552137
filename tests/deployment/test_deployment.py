"""Operates an installation as docs/deployment.md and docs/monitoring.md describe."""

import contextlib
import datetime
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import time
import unittest
import urllib.parse
import urllib.request
from pathlib import Path

from installation import BINARY_DIRECTORY, MAX_CONNECTION_COUNT, Installation, create_networks, run_command, wait_until

ALERTS_PATH = Path(__file__).parents[2] / "packaging/prometheus/alerts.yml"
MEDIAMTX_PATH = Path(__file__).parents[2] / "build/mediamtx/bin/mediamtx"
WEBRTC_READER_PATH = Path(__file__).with_name("webrtc_reader.html")
PASSWORDS = {"viewer": "viewer-s3cret", "operator": "operator-s3cret"}
VIDEO_PASSWORD = "camera-s3cret"
MAX_SUBSCRIPTION_COUNT = 16_384
ALL_PROTOCOLS = 3
RSYNC_STUB = '#!/bin/sh\ncp -r --remove-destination "$4." "$(basename "$4")"\n'
# It returns when the test has run its command.
SSH_STUB = '#!/bin/sh\necho "$*" > request.new && mv request.new request; while [ -e request ]; do sleep 0.05; done\n'


def format_current_time():
    return datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def make_websocket_frame(header):
    """A short binary frame whose mask is zero."""
    return struct.pack("<BBII", 0x82, 0x80 | 4 + len(header), 0, len(header)) + header


def query_prometheus(expression):
    url = "http://127.0.0.1:9090/api/v1/query?" + urllib.parse.urlencode({"query": expression})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return [sample["metric"] for sample in json.load(response)["data"]["result"]]


class DeploymentTest(unittest.TestCase):
    """The tests of one process share an installation, whose cameras C1 and C2 each test leaves live."""

    @classmethod
    def setUpClass(cls):
        create_networks()
        cls.installation = Installation(Path(cls.enterClassContext(tempfile.TemporaryDirectory())))
        cls.addClassCleanup(lambda: [cls.installation.stop_process(name) for name in list(cls.installation.processes)])
        cls.installation.deploy_sites()
        for gateway in ("G1", "G2"):
            wait_until(lambda: cls.installation.send_request("/readyz", gateway=gateway)[0] == 200,
                       f"{gateway} is ready")

    def setUp(self):
        self.installation.wait_until_live("C1", "C2")

    def tearDown(self):
        for name, process in self.installation.processes.items():
            self.assertIsNone(process.poll(), self.installation.get_log_path(name).read_text())
        self.assert_no_secret(self.installation.directory.glob("*.log"))

    def assert_no_secret(self, paths, *secrets):
        """Fails if one of `paths` has one of `secrets` or a key of the registry."""
        keys = re.findall("[0-9a-f]{64}", (self.installation.output_directory / "registry.toml").read_text())
        for path in paths:
            for secret in [*keys, *secrets]:
                self.assertNotIn(secret.encode(), path.read_bytes(), path)

    def assert_chromium_decodes(self, whep_url, login):
        """Fails unless Chromium decodes 20 different pictures over WebRTC, and each is one of the source's."""
        installation = self.installation
        query = urllib.parse.urlencode({"url": whep_url, "login": login})
        # Chromium's sandbox refuses the namespace's root user.
        installation.start_process("chromium", "chromium", "--headless", "--no-sandbox", "--no-proxy-server",
                                   "--disable-background-networking", "--enable-logging=stderr",
                                   "--allow-loopback-in-peer-connection", "--remote-debugging-port=0",
                                   f"--user-data-dir={installation.directory}/chromium",
                                   f"{WEBRTC_READER_PATH.as_uri()}?{query}")
        self.addCleanup(installation.stop_process, "chromium", signal.SIGTERM)

        def read_digests():
            return set(re.findall(r"picture ([0-9a-f]{64})", installation.get_log_path("chromium").read_text()))

        wait_until(lambda: len(read_digests()) >= 20, "Chromium has decoded 20 pictures")
        source_digests = run_command("ffmpeg", "-v", "error", "-i", installation.video_path, "-f", "framehash", "-")
        self.assertLessEqual(read_digests(), set(source_digests.split()))

    @contextlib.contextmanager
    def assert_uninterrupted(self, *sites):
        """Fails if a viewer of `sites` misses a block or sees a stall.

        CTest runs a test alone if its name has "interrupts_no_stream".
        """
        installation = self.installation
        log_path = installation.get_log_path("watch")
        log_path.write_text("")

        def read_events():
            return [json.loads(line) for line in log_path.read_text().split("\n")[:-1]]

        def are_all_live():
            return [event.get("state") for event in read_events()[-len(sites):]] == ["live"] * len(sites)

        installation.start_process("watch", BINARY_DIRECTORY / "ridgeline", "watch", "--json", "--endpoints",
                                   installation.output_directory / "endpoints.json",
                                   *sites)
        self.addCleanup(installation.stop_process, "watch")
        wait_until(are_all_live, "the viewer has pictures")
        first_index = len(read_events())
        yield
        # A gap is reported within 2 s, and each camera's state once a second.
        expected_count = len(read_events()) + 3 * len(sites)
        wait_until(lambda: len(read_events()) >= expected_count, "the viewer has reported three more seconds")
        self.assertEqual([event for event in read_events()[first_index:] if event.get("state") != "live"], [])

    def add_camera(self, site):
        self.installation.sites[site] = "camera,45.050,-120.03"
        self.installation.deploy_sites()
        self.installation.wait_until_live(site)

    def wait_until_saved(self, site):
        """Returns the query string of a range of footage that starts now."""
        begin = format_current_time()
        time.sleep(2)
        query = f"begin={begin}&end={format_current_time()}"
        path = f"/cameras/{self.installation.get_index(site)}/timeline?begin={format_current_time()}"
        time.sleep(1)
        wait_until(lambda: self.installation.get_json(f"{path}&end={format_current_time()}").get("spans"),
                   f"the archive has later footage of {site}")
        return query

    def export_footage(self, site, query, gateway):
        path = f"/api/v1/cameras/{self.installation.get_index(site)}/export.mp4?{query}"

        def try_export():
            status, body = self.installation.send_request(path, self.installation.get_operator_token(), gateway)
            return status == 200 and body
        return wait_until(try_export, f"{gateway} exports the footage of {site}")

    def log_in(self, name, password):
        body = json.dumps({"name": name, "password": password}).encode()
        status, reply = self.installation.send_request("/api/v1/session", method="POST", body=body,
                                                       headers={"Content-Type": "application/json"})
        return status, json.loads(reply).get("token")

    def test_adding_a_relay_and_a_camera_interrupts_no_stream(self):
        installation = self.installation
        with self.assert_uninterrupted("C1", "C2"):
            new_sites = {"C-NEW": "camera,45.055,-119.94", "R-NEW": "relay,45.050,-119.97"}
            installation.sites = new_sites | installation.sites
            actions = installation.deploy_sites()
            installation.wait_until_live("C-NEW")
        self.assertEqual(actions, {"R-NEW": "install", "C-NEW": "install", "R3": "reload", "G1": "reload",
                                   "G2": "reload"})
        route = wait_until(lambda: installation.get_camera("C-NEW")["route"], "the route is known")
        self.assertEqual(route[:2], [f"relay:{installation.get_index(site)}" for site in ("R-NEW", "R3")])

    def test_revoking_a_camera_interrupts_no_stream_and_keeps_its_footage(self):
        installation = self.installation
        self.add_camera("C-GONE")
        query = self.wait_until_saved("C-GONE")
        footage = self.export_footage("C-GONE", query, "G1")
        with self.assert_uninterrupted("C1", "C2"):
            del installation.sites["C-GONE"]
            actions = installation.deploy_sites("--remove", "C-GONE")
            time.sleep(1)
            revocation_time = format_current_time()
        self.assertEqual(set(actions.values()), {"reload", "remove"})
        timeline = installation.get_json(f"/cameras/{installation.get_index('C-GONE')}/timeline"
                                         f"?begin={revocation_time}&end={format_current_time()}")
        self.assertEqual(timeline["spans"], [])
        self.assertEqual(self.export_footage("C-GONE", query, "G2"), footage)

        # This restarts every node, and none has a key from the time of the footage.
        installation.deploy_sites("--new-keys")
        self.assertEqual(self.export_footage("C-GONE", query, "G1"), footage)
        path = installation.directory / "footage.mp4"
        path.write_bytes(footage)
        checksums = run_command("ffmpeg", "-v", "error", "-xerror", "-i", path, "-f", "framecrc", "-")
        self.assertGreaterEqual(checksums.count("0x"), 30)

    def test_replacing_a_camera_key_shuts_out_the_old_one_and_interrupts_no_stream(self):
        installation = self.installation
        self.add_camera("C-KEY")
        with self.assert_uninterrupted("C1", "C2"):
            actions = installation.deploy_sites("--new-camera-key", "C-KEY", skipped_site="C-KEY")
            wait_until(lambda: not installation.get_camera("C-KEY")["live"], "the old key is refused")
            installation.apply_action("C-KEY", "restart")
            installation.wait_until_live("C-KEY")
        self.assertEqual(actions, {"C-KEY": "restart", "G1": "reload", "G2": "reload"})

    def test_a_new_mesh_key_shuts_out_a_listed_relay_that_cannot_open_its_ticket(self):
        installation = self.installation
        installation.unmanaged_sites.add("R-OLD")
        installation.sites |= {"R-OLD": "relay,45.040,-120.05", "C-FAR": "camera,45.040,-120.08"}
        installation.deploy_sites()
        installation.wait_until_live("C-FAR")
        installation.deploy_sites("--new-mesh-key", skipped_site="R-OLD")
        installation.wait_until_live("C1")
        outage_query = self.wait_until_saved("C1")
        self.assertFalse(installation.get_camera("C-FAR")["live"])
        line = f"mesh key or version mismatch: no frame from relay:{installation.get_index('R-OLD')} is authentic"
        wait_until(lambda: line in installation.get_log_path("C-FAR").read_text(), "the mismatch is logged")
        installation.apply_action("R-OLD", "restart")
        installation.wait_until_live("C-FAR")
        timeline_path = f"/cameras/{installation.get_index('C-FAR')}/timeline?{outage_query}"
        wait_until(lambda: installation.get_json(timeline_path).get("spans"), "the video of the outage is saved")

    def test_rotating_the_mesh_key_interrupts_no_stream_and_survives_reboots(self) -> None:
        installation = self.installation
        old_key_id = wait_until(lambda: installation.get_node("C1").get("mesh_key_id"), "C1 has reported")
        installation.unmanaged_sites.add("R3")
        installation.apply_action("R3", "restart")
        self.addCleanup(installation.apply_action, "R3", "restart")
        self.addCleanup(installation.unmanaged_sites.remove, "R3")
        for _ in range(3):
            installation.wait_until_live("C1", "C2")
            # C1 reaches only R3 and R4, so it needs the relay that reboots with the previous step's files.
            with self.assert_uninterrupted("C1", "C2"):
                actions = installation.deploy_sites("--rotate-mesh-key", skipped_site="R3")
            self.assertEqual(set(actions.values()), {"reload"})
            for site in ("R3", "R4"):
                installation.stop_process(site)
            wait_until(lambda: not installation.get_camera("C1")["live"], "C1 has no route")
            installation.start_node("R3")
            installation.wait_until_live("C1")
            installation.apply_action("R3", "reload")
            installation.start_node("R4")
        for site in ("C1", "R4", "G1", "G2"):
            wait_until(lambda: (node := installation.get_node(site))["mesh_key_id"] not in (old_key_id, None)
                       and node["accepted_mesh_key_id"] is None, f"{site} reports only the new key")

    def test_every_role_reports_its_version_and_sensors(self) -> None:
        installation = self.installation
        version = installation.run_ridgeline("--version").split()[-1]
        expected = {"up": True, "version": version, "battery_percent": 64, "temperature_c": 41}
        for site in ("C1", "R1", "G1", "G2", "A1"):
            wait_until(lambda: expected.items() <= installation.get_node(site).items(), f"{site} reports {expected}")
        status = installation.run_ridgeline("status", "--all", "--endpoints",
                                            installation.output_directory / "endpoints.json")
        self.assertRegex(status, rf"R1 \(relay:0\) +up +{version} +64% +41 C +[0-9a-f]{{4}}\n")
        self.assertIn("lowest batteries: G1 64%", status)

    def test_a_relay_reports_the_charge_that_a_command_prints(self) -> None:
        installation = self.installation
        path = installation.directory / "hosts/R2/battery"
        path.write_text("#!/bin/sh\necho 87.2\n")
        path.chmod(0o700)
        self.addCleanup(path.unlink)
        installation.stop_process("R2")
        installation.start_node("R2")
        wait_until(lambda: installation.get_node("R2").get("battery_percent") == 87, "R2 reports that charge")
        self.assertIsNone(installation.get_node("R2")["battery_hours_left"])

    def test_no_network_carries_video_in_the_clear(self):
        video = self.installation.video_path.read_bytes()
        marker = video[video.index(b"mdat") + 2000:][:16]
        packets = {"radio": b"", "wired": b""}
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS)) as capture:
            deadline = time.monotonic() + 5
            while time.monotonic() < deadline:
                packet, (interface, *_) = capture.recvfrom(1 << 17)
                if (network := interface.rpartition("-")[2]) in packets:
                    packets[network] += packet
        for network, captured_bytes in packets.items():
            self.assertGreater(len(captured_bytes), 2 * len(video), network)
            self.assertEqual(captured_bytes.count(marker), 0, network)
        stored_paths = (self.installation.directory / "data/archive-0").rglob("*")
        self.assertTrue(any(marker in path.read_bytes() for path in stored_paths if path.is_file()))

        with self.installation.open_connection() as connection, contextlib.suppress(ConnectionResetError):
            connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: gateway\r\n\r\n")
            self.assertNotIn(b" 200 ", connection.recv(100))

    def test_roles_tokens_and_secrets(self):
        installation = self.installation
        self.assertEqual([self.log_in(name, "admin")[0] for name in ("admin", "operator")], [401, 401])
        for path in ("/api/v1/cameras", "/api/v1/cameras/0/live.ts", "/api/v1/sites", "/metrics"):
            self.assertEqual(installation.send_request(path)[0], 401, path)

        token_path = installation.directory / "detector.token"
        accounts = "[[token]]\nname = 'detector'\n" + installation.run_ridgeline("create-token", token_path)
        for role, password in PASSWORDS.items():
            accounts += f"[[user]]\nname = '{role}'\nrole = '{role}'\n"
            accounts += installation.run_ridgeline("hash-password", input=password)
        (installation.output_directory / "accounts.toml").write_text(accounts)
        # Nothing listens on this port of the camera's own host, so the node logs its attempts.
        installation.sites["C-RTSP"] = f"camera,45.050,-120.03,rtsp://127.0.0.1:554/stream,lookout,{VIDEO_PASSWORD}"
        installation.deploy_sites()
        tokens = {role: self.log_in(role, password)[1] for role, password in PASSWORDS.items()}
        tokens["detector"] = token_path.read_text().strip()
        for name, token in tokens.items():
            self.assertEqual(installation.send_request(f"/api/v1/cameras?token={token}", gateway="G2")[0], 200)
            status = installation.send_request("/api/v1/cameras/0/pin", token, method="DELETE")[0]
            self.assertEqual(status // 100 == 2, name == "operator", f"{name} got {status}")

        (installation.output_directory / "accounts.toml").write_text("")
        installation.deploy_sites()
        for token in tokens.values():
            self.assertEqual(installation.send_request("/api/v1/cameras", token)[0], 401)

        wait_until(lambda: "rtsp://127.0.0.1" in installation.get_log_path("C-RTSP").read_text(), "the camera logs")
        self.assert_no_secret([*installation.directory.glob("*.log"), *Path("/proc").glob("[0-9]*/cmdline")],
                              *tokens.values(), *PASSWORDS.values(), VIDEO_PASSWORD)

    def test_a_token_that_is_revoked_during_an_apply_is_refused_once_nothing_is_pending(self):
        installation = self.installation
        leaked_token = installation.get_operator_token()
        stub_directory = installation.directory / "stubs"
        stub_directory.mkdir()
        for name, text in (("rsync", RSYNC_STUB), ("ssh", SSH_STUB)):
            (stub_directory / name).write_text(text)
            (stub_directory / name).chmod(0o755)
        sites = {row["directory"]: site for site, row in installation.nodes.items()}

        def run_apply(on_action=lambda site: None):
            process = subprocess.Popen([BINARY_DIRECTORY / "ridgeline", "apply", "../sites.csv", "../output",
                                        "--ssh-only"], cwd=stub_directory, stdout=subprocess.DEVNULL,
                                       env=os.environ | {"PATH": f"{stub_directory}:{os.environ['PATH']}"})
            request_path = stub_directory / "request"
            while wait_until(lambda: request_path.exists() or process.poll() is not None, "apply acts or ends"):
                if not request_path.exists():
                    return self.assertEqual(process.returncode, 0)
                name = re.search(r"reload-or-restart ridgeline-(\S+)", request_path.read_text())[1].replace("@", "-")
                shutil.copytree(stub_directory / name, installation.directory / "hosts" / sites[name],
                                dirs_exist_ok=True)
                installation.reload_node(sites[name])
                on_action(sites[name])
                request_path.unlink()

        def revoke_token(site):
            if site == "G1":
                (installation.output_directory / "operator.token").unlink()
                installation.provision_sites()

        with open(installation.output_directory / "accounts.toml", "a") as accounts:
            accounts.write("[[token]]\nname = 'extra'\n"
                           + installation.run_ridgeline("create-token", stub_directory / "extra.token"))
        run_apply(revoke_token)
        pending_directory = installation.output_directory / "pending"
        if os.listdir(pending_directory):
            run_apply()
        self.assertEqual((installation.provision_sites(), os.listdir(pending_directory)), ({}, []))
        for gateway in ("G1", "G2"):
            self.assertEqual([installation.send_request("/api/v1/cameras", token, gateway)[0]
                              for token in (leaked_token, installation.get_operator_token())], [401, 200])

    def test_a_reload_names_the_changes_that_need_a_restart(self):
        path = self.installation.directory / "hosts/C1/node.toml"
        text = path.read_text()
        self.addCleanup(path.write_text, text)
        path.write_text(text.replace("[video]", "[video]\nspool_quota_mib = 512"))
        self.installation.reload_node("C1")
        wait_until(lambda: "restart to apply the change of video.spool_quota_mib\n"
                   in self.installation.get_log_path("C1").read_text(), "the camera has logged the key")

    def test_check_finds_errors_outside_the_configurations_syntax(self):
        for site, role, old_text, new_text, expected in [
                ("G1", "gateway", "private_key.pem", "absent.pem", "cannot use tls_certificate_file"),
                ("G1", "gateway", "\ntls_", "\n# tls_", "is not a loopback address"),
                ("C1", "camera", str(self.installation.video_path), "rtsp://a:s3cret@127.0.0.1/", "must not contain")]:
            path = self.installation.directory / "hosts" / site / "edited.toml"
            path.write_text(path.with_name("node.toml").read_text().replace(old_text, new_text))
            result = subprocess.run([BINARY_DIRECTORY / f"ridgeline-{role}", path, "--check"], capture_output=True,
                                    text=True)
            self.assertEqual(result.returncode, 2)
            self.assertIn(expected, result.stderr)
            self.assertNotIn("s3cret", result.stderr)

    def test_limits_refuse_a_client_and_interrupt_no_stream(self):
        installation = self.installation
        stream_path = "/api/v1/cameras/0/live.ts"
        with self.assert_uninterrupted("C1", "C2"):
            self.assertEqual(installation.send_request("/healthz", headers={"X-Padding": "x" * 17_000})[0], 431)
            self.assertEqual(installation.send_request("/api/v1/session", method="POST",
                                                       headers={"Content-Length": "70000"})[0], 413)
            with contextlib.ExitStack() as connections:
                for _ in range(MAX_CONNECTION_COUNT):
                    connections.enter_context(installation.open_connection())
                # An earlier request that is still closing frees its slot later, so each attempt takes one more.
                wait_until(lambda: connections.enter_context(installation.open_connection())
                           and installation.send_request(stream_path)[0] == 503, "the gateway refuses a stream")
                self.assertEqual(installation.send_request("/healthz")[0], 200)
            wait_until(lambda: installation.send_request(stream_path)[0] == 401, "the gateway accepts clients again")

    def test_a_connection_gets_only_the_stated_number_of_subscriptions(self):
        # Type 0 is ClientHeartbeat, 1 is Subscribe and 6 is StallNotice, whose cause 4 is slow_connection.
        messages = [struct.pack("<BBqQ", 1, 0, 0, 0)]
        messages += [struct.pack("<BBII??Qq", 1, 1, 1000 + index, index, False, False, 0, 0)
                     for index in range(MAX_SUBSCRIPTION_COUNT + 1)]
        with self.installation.open_websocket() as connection:
            connection.sendall(b"".join(map(make_websocket_frame, messages)))
            received_bytes = b""
            while not (refusal := re.search(rb"\x0b\0\0\0\x01\x06....(....)\x04", received_bytes, re.DOTALL)):
                self.assertTrue(chunk := connection.recv(1 << 16), "the gateway closed the connection")
                received_bytes = received_bytes[-16:] + chunk
        self.assertEqual(int.from_bytes(refusal[1], "little"), MAX_SUBSCRIPTION_COUNT)

    def start_mediamtx(self):
        """Returns the reader's login."""
        if not MEDIAMTX_PATH.exists():
            self.skipTest("./run test installs MediaMTX if micromamba is available")
        installation = self.installation
        installation.get_log_path("mediamtx").unlink(missing_ok=True)
        directory = installation.output_directory / "mediamtx"
        # resume.sh names its locks in TMPDIR by user and port, which are the same in every test's namespaces.
        installation.start_process("mediamtx", "env", "--chdir", directory, f"TMPDIR={installation.directory}",
                                   f"PATH={BINARY_DIRECTORY}:{os.environ['PATH']}", MEDIAMTX_PATH)
        # SIGINT also ends the commands that it has started.
        self.addCleanup(installation.stop_process, "mediamtx", signal.SIGINT)
        wait_until(lambda: "[WebRTC]" in installation.get_log_path("mediamtx").read_text(), "MediaMTX listens")
        return "ridgeline:" + (directory / "password").read_text().strip()

    def test_mediamtx_gives_hls_of_open_gops_and_keeps_the_original(self):
        installation = self.installation
        clip_path, video_path = installation.directory / "open-gop.ts", installation.directory / "no-idr.ts"
        run_command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=size=320x180:rate=15:duration=20", "-c:v",
                    "libx264", "-b:v", "200k", "-x264-params", "keyint=15:scenecut=0:open-gop=1", clip_path)
        run_command("ffmpeg", "-v", "error", "-i", clip_path, "-ss", "1.5", "-c", "copy", video_path)
        self.addCleanup(installation.deploy_sites)
        self.addCleanup(installation.sites.update, C1=installation.sites["C1"])
        installation.sites["C1"] += f",{video_path}"
        installation.deploy_sites()
        installation.wait_until_live("C1")
        login = self.start_mediamtx()

        def hash_pictures(url, *options):
            output = run_command("ffmpeg", "-v", "fatal", "-i", url, *options, "-f", "framehash", "-")
            return re.findall(r"[0-9a-f]{64}$", output, re.MULTILINE)

        pictures = hash_pictures(f"http://{login}@127.0.0.1:8888/hls/C1/index.m3u8", "-xerror", "-frames:v", "40")
        self.assertEqual(len(pictures), 40)
        pictures = hash_pictures(f"rtsp://{login}@127.0.0.1:8554/C1", "-frames:v", "20")
        self.assertEqual(len(pictures), 20)
        self.assertLessEqual(set(pictures), set(hash_pictures(clip_path)))

    def interrupt_hls(self, url):
        """Makes MediaMTX lose the video of `url`. Returns functions that request it, and that also search the log."""
        def request_playlist():
            command = ["curl", "--silent", "--location", "--cookie", "", "--noproxy", "*", "--max-time", "2", url]
            return "#EXTM3U" in subprocess.run(command, capture_output=True, text=True).stdout

        def has_logged(text):
            request_playlist()
            return text in self.installation.get_log_path("mediamtx").read_text()

        wait_until(request_playlist, "HLS plays")
        # To MediaMTX, this is a dark camera.
        watcher_id = int(run_command("pgrep", "--full", "^ridgeline watch .* --recording"))
        os.kill(watcher_id, signal.SIGSTOP)
        self.addCleanup(subprocess.run, ["kill", "-KILL", str(watcher_id)])
        wait_until(lambda: has_logged("[muxer C1] destroyed"), "MediaMTX drops the publisher")
        return request_playlist, has_logged

    def test_mediamtx_resumes_hls_after_its_video_was_lost(self):
        url = f"http://{self.start_mediamtx()}@127.0.0.1:8888/C1/index.m3u8"
        config_path = self.installation.output_directory / "mediamtx/mediamtx.yml"
        config = config_path.read_text()

        def request_status():
            command = ["curl", "--silent", "--location", "--cookie", "", "--noproxy", "*", "--max-time", "2",
                       "--output", os.devnull, "--write-out", "%{http_code}", url]
            return subprocess.run(command, capture_output=True, text=True).stdout

        other_url = url.replace("http:", "rtsp:").replace("8888/C1/index.m3u8", "8554/watch/C2")
        self.installation.start_process("reader", "ffmpeg", "-nostdin", "-i", other_url, "-c", "copy", "-f", "null",
                                        "-")
        # tearDown() checks that the reloads have not disconnected it.
        self.addCleanup(self.installation.stop_process, "reader")
        request_playlist, has_logged = self.interrupt_hls(url)
        # A player starts again only after three failed requests.
        for _ in range(3):
            wait_until(lambda: request_status() == "404", "the request fails")
        wait_until(lambda: has_logged("runOnDemand command stopped"), "MediaMTX stops the command")
        wait_until(request_playlist, "HLS plays again")
        self.assertEqual(config_path.read_text(), config)

    def test_mediamtx_resumes_hls_if_its_configuration_is_read_only(self):
        directory = self.installation.output_directory / "mediamtx"
        run_command("mount", "--bind", "--read-only", directory, directory)
        self.addCleanup(run_command, "umount", "--lazy", directory)
        url = f"http://{self.start_mediamtx()}@127.0.0.1:8888/C1/index.m3u8"
        request_playlist, has_logged = self.interrupt_hls(url)
        wait_until(lambda: has_logged("not needed by anyone"), "MediaMTX stops the command")
        wait_until(request_playlist, "HLS plays again")

    def test_mediamtx_serves_cameras_and_a_recorder_is_not_watching(self):
        installation = self.installation
        login = self.start_mediamtx()

        def is_watched():
            return installation.get_camera("C1")["watched"]

        def assert_decodes(url):
            checksums = run_command("ffmpeg", "-v", "error", "-xerror", "-i", url, "-frames:v", "20", "-f", "framecrc",
                                    "-")
            self.assertEqual(checksums.count(" 0x"), 20)

        wait_until(lambda: not is_watched(), "earlier viewers have left")
        assert_decodes(f"rtsp://{login}@127.0.0.1:8554/C1")
        assert_decodes(f"http://{login}@127.0.0.1:8888/C1/index.m3u8")
        self.assert_chromium_decodes("http://127.0.0.1:8889/C1/whep", login)
        self.assertFalse(is_watched())
        assert_decodes(f"rtsp://{login}@127.0.0.1:8554/watch/C1")
        self.assertTrue(is_watched())
        result = subprocess.run(["ffprobe", "rtsp://127.0.0.1:8554/C1"], capture_output=True, text=True)
        self.assertIn("401", result.stderr)

    def test_disks_are_added_replaced_and_retired(self):
        installation = self.installation
        settings_path = installation.directory / "settings.toml"
        settings = settings_path.read_text()
        data_directory = installation.directory / "data" / installation.nodes["A1"]["directory"]

        def deploy_disks(*names, retired="{}"):
            for site in ("A1", "A2", "A3"):
                for name in names:
                    (data_directory.with_name(installation.nodes[site]["directory"]) / name).mkdir(exist_ok=True)
            settings_path.write_text(f"{settings}[archive]\ndisks = {list(names)}\nretired_disks = {retired}\n"
                                     "segment_mib = 0.05\n")
            self.assertEqual(installation.deploy_sites()["A1"], "restart")

        def read_metrics():
            return installation.send_request("/metrics", installation.get_operator_token())[1].decode()

        def wait_for_disks(**expected):
            """The alerts RidgelineArchiveDiskFailed and RidgelineArchiveNotReconciled follow these metrics."""
            def read_states():
                status = subprocess.run([BINARY_DIRECTORY / "ridgeline", "status", "--endpoints",
                                         installation.output_directory / "endpoints.json"],
                                        capture_output=True, text=True).stdout
                disks = re.search(r"archive:0.*((\n +disk .*)*)", status)
                return (dict(re.findall(r"disk (\w+): (\w+)", disks[1] if disks else "")),
                        dict(re.findall(r'disk_writable{node="archive:0".*disk="(\w+)".*} (\d)', read_metrics())))
            writable = {name: str(int(state == "up")) for name, state in expected.items()}
            wait_until(lambda: read_states() == (expected, writable), f"the disks of A1 are {expected}")

        def has_footage(name):
            return any((data_directory / name).glob("*.chunks"))

        deploy_disks("a", "b")
        wait_for_disks(a="up", b="up")
        query = self.wait_until_saved("C1")
        footage = self.export_footage("C1", query, "G1")
        deploy_disks("a", "b", "c")
        wait_for_disks(a="up", b="up", c="up")
        wait_until(lambda: all(map(has_footage, "abc")), "each disk has footage")
        (data_directory / "a").rename(data_directory / "failed")
        wait_for_disks(a="OFFLINE", b="up", c="up")
        (data_directory / "a").mkdir()
        wait_for_disks(a="up", b="up", c="up")
        with self.assertRaisesRegex(AssertionError, "A1, A2.*A3 would all lose a disk"):
            deploy_disks("a", "c")
        installation.stop_process("A3")
        wait_until(lambda: not installation.get_json("/status")["archives"][2]["up"], "A3 is down")
        with self.assertRaisesRegex(AssertionError, "last copy.*A3 as up"):
            deploy_disks("a", "b", "c", retired="{A1 = ['b']}")
        installation.start_node("A3")
        wait_until(lambda: all(node["up"] and node["reconciled"] and len(node["disks"]) == 3
                               for node in installation.get_json("/status")["archives"]), "all nodes are reconciled")
        deploy_disks("a", "b", "c", retired="{A1 = ['b']}")
        wait_for_disks(a="up", c="up")
        reconciled = 'ridgeline_archive_reconciled{node="archive:0",site_id="A1"} 1'
        wait_until(lambda: reconciled in read_metrics(), "A1 has copied the footage of both disks")
        for site in ("A2", "A3"):
            installation.stop_process(site)
            self.addCleanup(installation.start_node, site)
        self.assertEqual(self.export_footage("C1", query + "&allow_incomplete=true", "G1"), footage)

    def test_prometheus_scrapes_the_gateways_and_raises_alerts(self):
        installation = self.installation
        for path in ("/healthz", "/readyz"):
            self.assertEqual(installation.send_request(path)[0], 200)
        # Each has its metrics only after its first report.
        for site in ("R1", "C1", "A1"):
            wait_until(lambda: installation.get_node(site).get("battery_percent"), f"{site} has reported")
        metrics = installation.send_request("/metrics", installation.get_operator_token())[1].decode()
        run_command("promtool", "check", "metrics", input=metrics)
        for name in set(re.findall(r"ridgeline_\w+", ALERTS_PATH.read_text())) - {"ridgeline_camera_reduced_quality"}:
            self.assertIn(f"# TYPE {name} ", metrics)

        # The generated file, with the repository's rules and without the delays.
        config_path = installation.output_directory / "prometheus/test.yml"
        config_path.with_name("alerts.yml").write_text(re.sub(r"for: \w+", "for: 1s", ALERTS_PATH.read_text()))
        config = config_path.with_name("prometheus.yml").read_text()
        config_path.write_text(config.replace("/usr/share/ridgeline/prometheus/", "").replace("15s", "1s"))
        run_command("promtool", "check", "config", config_path)
        installation.start_process("prometheus", "prometheus", f"--config.file={config_path}",
                                   f"--storage.tsdb.path={installation.directory}/prometheus",
                                   "--web.listen-address=127.0.0.1:9090")
        self.addCleanup(installation.stop_process, "prometheus")

        def get_alerts():
            samples = query_prometheus('ALERTS{alertstate="firing", name=~"|C1|C2", alertname!~".*Reconciled"}')
            return {(labels["alertname"], labels.get("name") or labels.get("node")) for labels in samples}

        wait_until(lambda: len(query_prometheus("up == 1")) == 2 and not get_alerts(), "both gateways are scraped")
        wait_until(lambda: query_prometheus('ridgeline_relay_up{site_id="R4"} == 1'), "an idle relay is up")
        for site in ("C2", "A3"):
            installation.stop_process(site)
        expected = {("RidgelineCameraDark", "C2"), ("RidgelineWiredNodeUnreachable", "archive:2")}
        wait_until(lambda: get_alerts() == expected, f"the alerts are {expected}")
        for line in ("A3 (archive:2) is down", "C2 (camera:1) is down: no_route"):
            wait_until(lambda: line in installation.get_log_path("G1").read_text(), f"the gateway logs {line}")
        for site in ("C2", "A3"):
            installation.start_node(site)
        wait_until(lambda: not get_alerts(), "the alerts have ended")
