"""A provisioned installation in which each node runs in its own network namespace, with no emulator."""

import csv
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

BINARY_DIRECTORY = Path(os.environ["RIDGELINE_BINARY_DIRECTORY"])
TIMEOUT_S = 60
MAX_CONNECTION_COUNT = 64

# Every camera is two or three hops from a gateway.
SITES = {
    "G1": "gateway,45.000,-120.00",
    "G2": "gateway,45.000,-120.02",
    "R1": "relay,45.020,-120.00",
    "R2": "relay,45.020,-120.02",
    "R3": "relay,45.040,-120.00",
    "R4": "relay,45.040,-120.02",
    "C1": "camera,45.060,-120.01",
    "C2": "camera,45.035,-120.01",
    "A1": "archive",
    "A2": "archive",
    "A3": "archive",
}


def run_command(*arguments, **options):
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True,
                            timeout=TIMEOUT_S, **options)
    assert result.returncode == 0, f"{arguments} failed: {result.stdout}{result.stderr}"
    return result.stdout


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            if result := condition():
                return result
        except (ConnectionError, urllib.error.URLError):
            pass
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.2)


def create_networks():
    """Makes a radio and a wired bridge. The test itself is a host on the wired one."""
    assert os.getpid() == 1, "run this test through CTest, which starts it in new namespaces"
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
    run_command("ip", "-batch", "-", input="link set lo up\n"
                "link add radio up type bridge\nlink add wired up type bridge\naddress add 10.95.0.1/12 dev wired\n")


class Installation:
    def __init__(self, directory):
        self.directory = directory
        self.output_directory = directory / "output"
        self.sites = dict(SITES)
        self.nodes = {}
        # These take neither files nor tickets from the mesh.
        self.unmanaged_sites = set()
        self.processes = {}
        self.video_path = directory / "video.mp4"
        run_command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=size=320x180:rate=15:duration=2",
                    "-c:v", "libx264", "-b:v", "200k", "-g", "15", "-bf", "0", self.video_path)
        (directory / "console").mkdir()
        for name, value in (("power_supply/BAT0/capacity", 64), ("thermal/thermal_zone0/temp", 41_200)):
            (directory / "sensors" / name).parent.mkdir(parents=True)
            (directory / "sensors" / name).write_text(f"{value}\n")
        (directory / "settings.toml").write_text(
            f"data_directory = '{directory}/data'\nvideo.source = '{self.video_path}'\n"
            f"http = {{console_directory = '{directory}/console', max_connection_count = {MAX_CONNECTION_COUNT}}}\n")

    def run_ridgeline(self, *arguments, **options):
        return run_command(BINARY_DIRECTORY / "ridgeline", *arguments, **options)

    def provision_sites(self, *options):
        """Returns the action for each site that has one."""
        rows = "".join(f"{site},{cells}\n" for site, cells in self.sites.items())
        sites_path = self.directory / "sites.csv"
        sites_path.write_text("id,role,latitude,longitude,video_source,video_user,video_password\n" + rows)
        result = json.loads(self.run_ridgeline("provision", sites_path, self.output_directory, "--json", *options))
        with open(self.output_directory / "nodes.csv") as node_list:
            self.nodes |= {row["id"]: row for row in csv.DictReader(node_list)}
        return {node["id"]: node["action"] for node in result["nodes"] if node["action"] != "none"}

    def deploy_sites(self, *options, skipped_site=None):
        """Provisions, and applies each action. `skipped_site` and removed nodes get no files over SSH."""
        actions = self.provision_sites(*options)
        shutil.rmtree(self.output_directory / "pending", ignore_errors=True)
        # As in `apply`, the gateways come first, or they would bring a node back to its old files.
        for site, action in sorted(actions.items(), key=lambda item: not self.nodes[item[0]]["wired_address"]):
            if action != "remove" and site != skipped_site:
                self.apply_action(site, action)
        return actions

    def apply_action(self, site, action):
        shutil.copytree(self.output_directory / "nodes" / self.nodes[site]["directory"],
                        self.directory / "hosts" / site, dirs_exist_ok=True)
        if site in self.unmanaged_sites:
            path = self.directory / "hosts" / site / "keys.toml"
            path.write_text(re.sub("provisioning_key = .*", "", path.read_text()))
        if action == "install":
            self.create_host(site)
        if action == "reload":
            self.reload_node(site)
        else:
            self.start_node(site)

    def create_host(self, site):
        run_command("ip", "netns", "add", site)
        run_command("ip", "-netns", site, "link", "set", "lo", "up")
        for bridge, column in (("radio", "address"), ("wired", "wired_address")):
            if address := self.nodes[site][column].partition(":")[0]:
                run_command("ip", "link", "add", f"{site}-{bridge}", "up", "master", bridge, "type", "veth",
                            "peer", "name", bridge, "netns", site)
                run_command("ip", "-netns", site, "-batch", "-",
                            input=f"address add {address}/12 dev {bridge}\nlink set {bridge} up\n")

    def get_log_path(self, name):
        return self.directory / f"{name}.log"

    def start_process(self, name, *arguments):
        self.stop_process(name)
        with open(self.get_log_path(name), "a") as log:
            self.processes[name] = subprocess.Popen(arguments, stdout=log, stderr=log)

    def stop_process(self, name, signal_number=signal.SIGKILL):
        if process := self.processes.pop(name, None):
            process.send_signal(signal_number)
            process.wait(TIMEOUT_S)

    def start_node(self, site):
        role = self.nodes[site]["directory"].partition("-")[0]
        # `ip netns exec` gives each node its own mount namespace.
        self.start_process(site, "ip", "netns", "exec", site, "sh", "-c", 'mount --bind "$0" /sys/class && exec "$@"',
                           self.directory / "sensors", BINARY_DIRECTORY / f"ridgeline-{role}",
                           self.directory / "hosts" / site / "node.toml")

    def reload_node(self, site):
        def count_reloads():
            return self.get_log_path(site).read_text().count("reloaded")
        previous_count = count_reloads()
        self.processes[site].send_signal(signal.SIGHUP)
        wait_until(lambda: count_reloads() > previous_count, f"{site} has reloaded")

    def get_index(self, site):
        return self.nodes[site]["directory"].partition("-")[2]

    def get_operator_token(self):
        return (self.output_directory / "operator.token").read_text().strip()

    def make_tls_context(self):
        return ssl.create_default_context(cafile=self.output_directory / "gateways.pem")

    def open_connection(self, gateway="G1"):
        host, port = self.nodes[gateway]["gateway_url"].removeprefix("https://").split(":")
        return socket.create_connection((host, int(port)), timeout=TIMEOUT_S)

    def open_websocket(self):
        connection = self.open_connection()
        connection = self.make_tls_context().wrap_socket(connection, server_hostname=connection.getpeername()[0])
        connection.sendall(f"GET /api/v1/stream?token={self.get_operator_token()} HTTP/1.1\r\nHost: gateway\r\n"
                           "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                           "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n".encode())
        assert connection.recv(12) == b"HTTP/1.1 101"
        return connection

    def send_request(self, path, token=None, gateway="G1", method="GET", body=None, headers=None):
        """Returns the status and the body."""
        headers = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
        request = urllib.request.Request(self.nodes[gateway]["gateway_url"] + path, body, headers, method=method)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=self.make_tls_context()))
        try:
            response = opener.open(request, timeout=TIMEOUT_S)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, response.read()

    def get_json(self, path, gateway="G1"):
        status, body = self.send_request("/api/v1" + path, self.get_operator_token(), gateway)
        return json.loads(body) if status == 200 else {}

    def get_camera(self, site, gateway="G1"):
        return self.get_json(f"/cameras/{self.get_index(site)}", gateway)

    def get_node(self, site: str) -> dict[str, object]:
        return next((node for node in self.get_json("/nodes").get("nodes", []) if node["site_id"] == site), {})

    def wait_until_live(self, *sites):
        wait_until(lambda: all(self.get_camera(site, gateway).get("live")
                               for site in sites for gateway in ("G1", "G2")), f"{sites} are live on both gateways")
