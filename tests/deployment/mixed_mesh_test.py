"""The packaged ARM programs under QEMU, in one mesh with the host's, on a loopback interface that loses 10%.

packaging/check_node_packages.sh builds the programs and starts this test in new namespaces.
"""

import csv
import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from installation import BINARY_DIRECTORY, Installation, run_command, wait_until

ROOT = Path(__file__).resolve().parents[2]
COMMAND_TIMEOUT_S = 300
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
# QEMU's default processors have extensions that small boards lack.
EMULATORS = {"arm64": "qemu-aarch64 -cpu cortex-a53", "armhf": "qemu-arm -cpu cortex-a7"}
# The loss makes the gateway decode repair symbols that ISA-L's ARM kernels have computed.
LOSS_RULES = """table inet loss {
  chain input { type filter hook input priority 0; udp dport 7400 numgen random mod 100 < 10 drop; }
}"""


def read_slices(path):
    """Returns the H.264 slices of a video file, without their container and start codes."""
    stream = subprocess.run(["ffmpeg", "-v", "error", "-i", path, "-c", "copy", "-f", "h264", "-"],
                            capture_output=True, timeout=COMMAND_TIMEOUT_S).stdout
    return [unit.rstrip(b"\0") for unit in stream.split(b"\0\0\1")[1:] if unit[0] & 0x1F in (1, 5)]


class MixedMesh(Installation):
    def __init__(self, directory):
        super().__init__(directory)
        os.chdir(directory)
        run_command("ffmpeg", "-v", "error", "-y", "-f", "lavfi", "-i", "testsrc2=size=1280x720:rate=15:duration=2",
                    "-c:v", "libx264", "-b:v", "1500k", "-g", "15", "-bf", "0", self.video_path)
        self.settings = Path("settings.toml").read_text() + "management.soak_s = 1\n"
        rows = ["id,role,latitude,longitude,links,address,wired_address"]
        for number, (site, (role, _, links)) in enumerate(SITES.items(), start=1):
            rows.append(f"{site},{role},{45 + number / 50},-120,{links},{f'127.0.1.{number}' if links else ''},"
                        f"{f'127.0.2.{number}' if role in ('gateway', 'archive') else ''}")
        Path("sites.csv").write_text("\n".join(rows) + "\n")
        Path("settings.toml").write_text(self.settings)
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

    def start_nodes(self):
        for site, (role, architecture, _) in SITES.items():
            program = BINARY_DIRECTORY / f"ridgeline-{role}"
            if architecture:
                # A node restarts by running its argv[0], which must therefore start QEMU.
                program = self.write_script(site, f'exec {EMULATORS[architecture]} -0 "$0" -d strace -D {site}.strace '
                                            f'-L "{ROOT}/build-{architecture}/sysroot" '
                                            f'"{ROOT}/dist/programs/{architecture}/{program.name}" "$@"')
            self.start_process(site, program, Path("hosts", self.nodes[site]["directory"], "node.toml"))
        # These stand in for the workstation's access to the gateway. No other node gets an action over SSH.
        self.write_script("rsync", 'cp -r --remove-destination "$4." hosts/gateway-0')
        self.write_script("ssh", f"kill -HUP {self.processes['G1'].pid}")

    def run_operation(self, *arguments):
        result = subprocess.run([BINARY_DIRECTORY / "ridgeline", *arguments], capture_output=True, text=True,
                                timeout=COMMAND_TIMEOUT_S)
        assert result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
        return result.stdout

    def count_starts(self, site):
        return self.get_log_path(site).read_text().count("starting version")

    def count_system_calls(self, site):
        return Path(f"{site}.strace").read_bytes().count(b"\n")

    def wait_until_live(self, *sites):
        wait_until(lambda: all(self.get_camera(site).get("live") for site in sites), f"{sites} are live")


class MixedMeshTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        assert os.getpid() == 1, "run this test through packaging/check_node_packages.sh"
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        run_command("ip", "link", "set", "lo", "up")
        run_command("nft", "-f", "-", input=LOSS_RULES)
        cls.mesh = MixedMesh(Path(cls.enterClassContext(tempfile.TemporaryDirectory())))
        cls.addClassCleanup(lambda: [cls.mesh.stop_process(name) for name in list(cls.mesh.processes)])
        cls.addClassCleanup(lambda: print(*(cls.mesh.get_log_path(site).read_text() for site in SITES), sep=""))
        cls.mesh.start_nodes()
        cls.source_slices = read_slices(cls.mesh.video_path)

    def setUp(self):
        self.mesh.wait_until_live("C1")

    def has_whole_source(self, slices):
        """Fails if a slice differs from the source's. Returns whether `slices` has all of them in order."""
        self.assertEqual(len(self.source_slices), 30)
        self.assertEqual([index for index, data in enumerate(slices) if data not in self.source_slices], [])
        return b"".join(self.source_slices) in b"".join(slices)

    def test_a_viewer_receives_the_source_bytes(self):
        def watch_source():
            with open("live.ts", "wb") as video:
                subprocess.run([BINARY_DIRECTORY / "ridgeline", "watch", "C1", "--video", "--duration-s", "6"],
                               stdout=video, timeout=COMMAND_TIMEOUT_S, check=True)
            return self.has_whole_source(read_slices("live.ts"))

        wait_until(watch_source, "the viewer has received one pass of the source")

    def test_the_archive_stores_the_source_bytes(self):
        def export_source():
            result = subprocess.run([BINARY_DIRECTORY / "ridgeline", "export", "C1", "saved.mp4", "--last-s", "600",
                                     "--force"], capture_output=True, timeout=COMMAND_TIMEOUT_S)
            return result.returncode == 0 and self.has_whole_source(read_slices("saved.mp4"))

        wait_until(export_source, "the archive has one pass of the source")

    def test_a_call_reads_the_log_of_each_node_and_restarts_it(self):
        mesh = self.mesh
        for site in reversed(ARM_SITES):
            log = mesh.run_operation("node", "log", site)
            self.assertIn(f"from hosts/{mesh.nodes[site]['directory']}/node.toml", log)
            start_count = mesh.count_starts(site)
            mesh.run_operation("node", "restart", site)
            wait_until(lambda: mesh.count_starts(site) > start_count, f"{site} has restarted")

    def test_the_32_bit_relay_sleeps_between_packets(self):
        # With a timeout in the wrong layout, ppoll() returns at once, and the video still arrives.
        count_calls = self.mesh.count_system_calls
        first_counts = {site: count_calls(site) for site in ("R32", "R64")}
        wait_until(lambda: count_calls("R64") > first_counts["R64"] + 5000, "R64 has forwarded more video")
        self.assertLess(count_calls("R32") - first_counts["R32"], 3 * (count_calls("R64") - first_counts["R64"]))

    def test_every_node_verifies_and_applies_new_files(self):
        self.assertIn("step 3 of 3", self.mesh.run_operation("apply", "sites.csv", "output", "--rotate-mesh-key"))
        progress = self.mesh.get_json("/fleet")["files"]
        self.assertEqual(progress["nodes"], [])
        self.mesh.wait_until_live("C1")

    def test_nodes_pass_on_a_release_for_another_processor_and_do_not_run_it(self):
        mesh = self.mesh
        run_command("strip", "-o", "ridgeline-relay", BINARY_DIRECTORY / "ridgeline-relay")
        start_counts = [mesh.count_starts(site) for site in ARM_SITES]
        mesh.run_operation("release", "output", "ridgeline-relay")
        running_program = Path(f"/proc/{mesh.processes['NATIVE'].pid}/exe")
        self.assertTrue(running_program.read_bytes() == Path("ridgeline-relay").read_bytes())
        states = {node["site_id"]: node["state"] for node in mesh.get_json("/fleet")["release"]["nodes"]}
        self.assertEqual(states, dict.fromkeys(ARM_SITES, "skipped"))
        self.assertEqual([mesh.count_starts(site) for site in ARM_SITES], start_counts)
        mesh.wait_until_live("C1")


if __name__ == "__main__":
    unittest.main(verbosity=2)
