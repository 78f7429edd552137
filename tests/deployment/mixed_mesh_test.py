"""The packaged ARM programs under QEMU, in one mesh with the host's, on a loopback interface that loses 10%.

packaging/check_node_packages.sh builds the programs and starts this test in new namespaces.
"""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from installation import BINARY_DIRECTORY, run_command, wait_until
from mixed_mesh import ARM_SITES, COMMAND_TIMEOUT_S, ROOT, SITES, MixedMesh, read_slices

# QEMU's default processors have extensions that small boards lack.
EMULATORS = {"arm64": "qemu-aarch64 -cpu cortex-a53", "armhf": "qemu-arm -cpu cortex-a7"}
# The loss makes the gateway decode repair symbols that ISA-L's ARM kernels have computed.
LOSS_RULES = """table inet loss {
  chain input { type filter hook input priority 0; udp dport 7400 numgen random mod 100 < 10 drop; }
}"""


class EmulatedMesh(MixedMesh):
    def start_nodes(self):
        self.start_native_nodes()
        for site in ARM_SITES:
            role, architecture, _ = SITES[site]
            # A node restarts by running its argv[0], which must therefore start QEMU.
            self.start_node(site, self.write_script(
                site, f'exec {EMULATORS[architecture]} -0 "$0" -d strace -D {site}.strace '
                f'-L "{ROOT}/build-{architecture}/sysroot" '
                f'"{ROOT}/dist/programs/{architecture}/ridgeline-{role}" "$@"'))

    def count_starts(self, site):
        return self.get_log_path(site).read_text().count("starting version")

    def count_system_calls(self, site):
        return Path(f"{site}.strace").read_bytes().count(b"\n")


class MixedMeshTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        assert os.getpid() == 1, "run this test through packaging/check_node_packages.sh"
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        run_command("ip", "link", "set", "lo", "up")
        run_command("nft", "-f", "-", input=LOSS_RULES)
        cls.mesh = EmulatedMesh(Path(cls.enterClassContext(tempfile.TemporaryDirectory())), "127.0.1")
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
        output = mesh.run_operation("release", "output", "ridgeline-relay")
        self.assertIn("skipped: R32 (the release has no ridgeline-relay for armhf)", output)
        running_program = Path(f"/proc/{mesh.processes['NATIVE'].pid}/exe")
        self.assertTrue(running_program.read_bytes() == Path("ridgeline-relay").read_bytes())
        self.assertEqual(mesh.list_release_states(), dict.fromkeys(ARM_SITES, "skipped"))
        self.assertEqual([mesh.count_starts(site) for site in ARM_SITES], start_counts)
        mesh.wait_until_live("C1")


if __name__ == "__main__":
    unittest.main(verbosity=2)
