"""A provisioned mesh of arm64, armhf and native nodes. The tests choose how the ARM nodes run."""

import csv
import os
import shutil
import subprocess
from pathlib import Path

from installation import BINARY_DIRECTORY, Installation, run_command, wait_until

ROOT = Path(__file__).resolve().parents[2]
COMMAND_TIMEOUT_S = 600
# Each site's role, architecture and links. All packets of C1 and of NATIVE cross both ARM relays.
SITES = {
    "A1": ("archive", None, ""),
    "G1": ("gateway", None, "R32"),
    "R32": ("relay", "armhf", "G1;R64"),
    "R64": ("relay", "arm64", "R32;C1;NATIVE"),
    "NATIVE": ("relay", None, "R64"),
    "C1": ("camera", "arm64", "R64"),
}
ARM_SITES = [site for site, (_, architecture, _) in SITES.items() if architecture]


def read_slices(path):
    """Returns the H.264 slices of a video file, without their container and start codes."""
    stream = subprocess.run(["ffmpeg", "-v", "error", "-i", path, "-c", "copy", "-f", "h264", "-"],
                            capture_output=True, timeout=COMMAND_TIMEOUT_S).stdout
    return [unit.rstrip(b"\0") for unit in stream.split(b"\0\0\1")[1:] if unit[0] & 0x1F in (1, 5)]


class MixedMesh(Installation):
    def __init__(self, directory, radio_prefix):
        """The sites' radio addresses are `radio_prefix`.1 and up, in the order of SITES."""
        super().__init__(directory)
        os.chdir(directory)
        run_command("ffmpeg", "-v", "error", "-y", "-f", "lavfi", "-i", "testsrc2=size=1280x720:rate=15:duration=2",
                    "-c:v", "libx264", "-b:v", "1500k", "-g", "15", "-bf", "0", self.video_path)
        Path("settings.toml").write_text(
            f"data_directory = '{directory}'\nvideo.source = '{self.video_path}'\n"
            f"http.console_directory = '{directory}/console'\nmanagement = {{soak_s = 3, revert_timeout_s = 60}}\n")
        rows = ["id,role,latitude,longitude,links,address,wired_address"]
        for number, (site, (role, _, links)) in enumerate(SITES.items(), start=1):
            rows.append(f"{site},{role},{45 + number / 50},-120,{links},{f'{radio_prefix}.{number}' if links else ''},"
                        f"{f'127.0.2.{number}' if role in ('gateway', 'archive') else ''}")
        Path("sites.csv").write_text("\n".join(rows) + "\n")
        self.run_ridgeline("provision", "sites.csv", "output")
        shutil.rmtree("output/pending")
        with open("output/nodes.csv") as node_list:
            self.nodes = {row["id"]: row for row in csv.DictReader(node_list)}
        shutil.copytree("output/nodes", "hosts")
        Path("bin").mkdir()
        os.environ["PATH"] = f"{directory}/bin:{os.environ['PATH']}"
        os.environ["RIDGELINE_ENDPOINTS"] = "output/endpoints.json"

    def write_script(self, name, command):
        path = self.directory / "bin" / name
        path.write_text(f"#!/bin/sh\n{command}\n")
        path.chmod(0o755)
        return path

    def start_node(self, site, program=None):
        program = program or BINARY_DIRECTORY / f"ridgeline-{SITES[site][0]}"
        self.start_process(site, program, Path("hosts", self.nodes[site]["directory"], "node.toml"))

    def start_native_nodes(self):
        for site in SITES.keys() - ARM_SITES:
            self.start_node(site)
        # These stand in for the workstation's access to the gateway. No other node gets an action over SSH.
        self.write_script("rsync", 'cp -r --remove-destination "$4." hosts/gateway-0')
        self.write_script("ssh", f"kill -HUP {self.processes['G1'].pid}")

    def run_operation(self, *arguments, expected_status=0):
        result = subprocess.run([BINARY_DIRECTORY / "ridgeline", *arguments], capture_output=True, text=True,
                                timeout=COMMAND_TIMEOUT_S)
        assert result.returncode == expected_status, f"{arguments}: {result.stdout}{result.stderr}"
        return result.stdout

    def wait_until_live(self, *sites):
        wait_until(lambda: all(self.get_camera(site).get("live") for site in sites), f"{sites} are live")

    def list_release_states(self):
        """Returns the state of each site that does not run the release."""
        return {node["site_id"]: node["state"] for node in self.get_json("/fleet")["release"]["nodes"]}
