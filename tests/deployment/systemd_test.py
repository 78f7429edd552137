"""The ARM packages in virtual machines: real kernels, the packaged systemd units, and real exchanges of programs.

`packaging/check_node_packages.sh --systemd` builds the packages and starts this test in new namespaces.
"""

import hashlib
import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

import installation
from installation import BINARY_DIRECTORY, run_command, wait_until
from mixed_mesh import ARM_SITES, ROOT, SITES, MixedMesh

# The guests' processors are emulated.
installation.TIMEOUT_S = 300
EMULATORS = {"arm64": "qemu-system-aarch64 -cpu cortex-a53", "armhf": "qemu-system-arm -cpu cortex-a7"}
# The nodes' files name this directory, so the guests have it too. The units hide /tmp.
MESH_DIRECTORY = Path("/var/lib/ridgeline")


class Guest:
    def __init__(self, architecture, mesh):
        self.architecture = architecture
        self.directory = Path(os.environ["GUEST_DIRECTORY"], architecture)
        self.addresses = [mesh.nodes[site]["address"].partition(":")[0] for site in ARM_SITES
                          if SITES[site][1] == architecture]
        root = self.directory / "root"
        shutil.copytree("hosts", root / "etc/ridgeline")
        (root / MESH_DIRECTORY.relative_to("/")).mkdir()
        shutil.copy(mesh.video_path, root / MESH_DIRECTORY.relative_to("/"))
        for package in ROOT.glob(f"dist/*_{architecture}.deb"):
            shutil.copy(package, root)
        run_command("mke2fs", "-t", "ext4", "-d", root, self.directory / "disk", "2G")
        run_command("ip", "-batch", "-", input=f"tuntap add {architecture} mode tap\n"
                    f"link set {architecture} up master radio\n")

    def power_on(self):
        options = ("-machine virt -smp 2 -m 512 -display none -monitor none -serial stdio -kernel kernel -initrd initrd"
                   " -drive if=none,id=disk,format=raw,file=disk -device virtio-blk-device,drive=disk"
                   f" -netdev tap,id=radio,ifname={self.architecture},script=no,downscript=no"
                   f" -device virtio-net-device,netdev=radio,mac=02:00:00:00:00:0{self.addresses[0][-1]}")
        with open(self.directory / "console", "w") as console:
            self.process = subprocess.Popen(
                [*EMULATORS[self.architecture].split(), *options.split(), "-append", "console=ttyAMA0 quiet rw"],
                cwd=self.directory, stdin=subprocess.PIPE, stdout=console, stderr=console, text=True)

    def power_off(self):
        self.process.kill()
        self.process.communicate()

    def read_console(self):
        return (self.directory / "console").read_text(errors="replace")

    def start_network(self):
        wait_until(lambda: "SHELL_STARTED" in self.read_console(), f"the {self.architecture} guest has booted")
        self.run_command("busybox ip link set eth0 up")
        for address in self.addresses:
            self.run_command(f"busybox ip address add {address}/12 dev eth0")

    def run_command(self, command):
        offset = len(self.read_console())
        print(f"{command}; echo EXIT_STATUS $? .", file=self.process.stdin, flush=True)
        wait_until(lambda: self.read_console()[offset:].endswith(" .\n"), f"`{command}` has ended")
        output, _, status = self.read_console()[offset:].rpartition("EXIT_STATUS ")
        assert status == "0 .\n", f"`{command}` failed: {output}"
        return output


class SystemdTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        assert os.getpid() == 1, "run this test through packaging/check_node_packages.sh"
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        run_command("mount", "-t", "tmpfs", "tmpfs", MESH_DIRECTORY.parent)
        MESH_DIRECTORY.mkdir()
        cls.mesh = mesh = MixedMesh(MESH_DIRECTORY, "10.64.1")
        run_command("ip", "-batch", "-", input="link set lo up\nlink add radio up type bridge\n")
        for site in ("G1", "NATIVE"):
            run_command("ip", "address", "add", mesh.nodes[site]["address"].partition(":")[0] + "/12", "dev", "radio")
        mesh.start_native_nodes()
        cls.addClassCleanup(lambda: [mesh.stop_process(name) for name in list(mesh.processes)])
        cls.guests = {architecture: Guest(architecture, mesh) for architecture in EMULATORS}
        cls.boot_guests()
        for guest in cls.guests.values():
            cls.addClassCleanup(guest.power_off)
            cls.addClassCleanup(lambda guest=guest: print(guest.run_command("journalctl --no-pager -u 'ridgeline-*'")))
            guest.run_command("dpkg --install /*.deb && chown -R ridgeline: /etc/ridgeline/*")
        for site in ARM_SITES:
            cls.run_on_host(site, "systemctl enable --now $unit && sync")

    @classmethod
    def boot_guests(cls):
        for guest in cls.guests.values():
            guest.power_on()
        for guest in cls.guests.values():
            guest.start_network()

    @classmethod
    def run_on_host(cls, site, command):
        unit = "ridgeline-" + cls.mesh.nodes[site]["directory"].replace("-", "@")
        return cls.guests[SITES[site][1]].run_command(f"unit={unit}; {command}")

    def setUp(self):
        self.mesh.wait_until_live("C1")

    def tearDown(self):
        for guest in self.guests.values():
            self.assertNotIn("SYS", guest.run_command("journalctl --no-pager --output cat -u 'ridgeline-*'"))

    def copy_programs(self):
        """Returns the directory of a release whose programs differ from all that have run."""
        directory = Path(shutil.copytree(ROOT / "dist/programs", Path(tempfile.mkdtemp(dir="."), "programs")))
        (directory / "native").mkdir()
        run_command("strip", "-o", directory / "native/ridgeline-relay", BINARY_DIRECTORY / "ridgeline-relay")
        for path in directory.glob("*/*"):
            path.write_bytes(path.read_bytes() + self.id().encode())
        return directory

    def hash_running_program(self, site):
        return self.run_on_host(site, "sha256sum /proc/$(systemctl show -P MainPID $unit)/exe").split()[0]

    def assert_programs_run(self, directory):
        self.mesh.wait_until_live("C1")
        for site in ARM_SITES:
            role, architecture, _ = SITES[site]
            expected_hash = hashlib.sha256((directory / architecture / f"ridgeline-{role}").read_bytes()).hexdigest()
            self.assertEqual(self.hash_running_program(site), expected_hash, site)

    def test_one_release_reaches_every_architecture_and_survives_a_power_loss(self):
        directory = self.copy_programs()
        self.mesh.run_operation("release", "output", *directory.glob("*/*"))
        self.assertEqual(self.mesh.list_release_states(), {})
        self.assert_programs_run(directory)
        for guest in self.guests.values():
            guest.power_off()
        wait_until(lambda: not self.mesh.get_camera("C1")["live"], "C1 is dark")
        self.boot_guests()
        self.assert_programs_run(directory)

    def test_a_release_that_crashes_or_hangs_on_one_architecture_reverts(self):
        path = self.copy_programs() / "armhf/ridgeline-relay"
        expected_hash = self.hash_running_program("R32")
        for body in ("__builtin_trap();", "pause();"):
            run_command("arm-linux-gnueabihf-g++", "-static", "-x", "c++", "-o", path, "-",
                        input=f"#include <unistd.h>\nint main() {{ {body} }}")
            self.assertIn("halted", self.mesh.run_operation("release", "output", path, expected_status=1))
            wait_until(lambda: self.mesh.list_release_states()["R32"] == "reverted", "R32 has reverted")
            self.mesh.wait_until_live("C1")
            self.assertEqual(self.hash_running_program("R32"), expected_hash)
        self.mesh.run_operation("release", "output", "--cancel")

    def test_a_package_starts_the_nodes_that_the_removal_of_another_has_stopped(self):
        self.run_on_host("R64", "dpkg --remove ridgeline-relay && ! systemctl is-active $unit")
        self.run_on_host("C1", "systemctl is-active $unit")
        self.run_on_host("R64", "dpkg --install /ridgeline-relay_*.deb && systemctl is-active $unit")


if __name__ == "__main__":
    unittest.main(verbosity=2)
