"""Runs `ridgeline apply --ssh-only`, with local commands named ssh and rsync."""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from installation import BINARY_DIRECTORY

LOOP = "ridgeline apply sites.csv valley --ssh-only"
# Logs the call, and then runs the test's hook.
COMMAND_STUB = '#!/bin/sh\necho "${0##*/} $*" >> calls\n. ./hook\n'
SITES = "id,role,lat,lon,address,wired_address\nG,gateway,0,0,2001:db8::1,2001:db8:1::1\nA,archive,,,,2001:db8:1::2\n"
FIRST_CAMERA = "C1,camera,0,0.01,2001:db8::2\n"
SECOND_CAMERA = "C2,camera,0,0.01,2001:db8::3\n"


class ApplyLoopTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name in ("ssh", "rsync"):
            (self.directory / name).write_text(COMMAND_STUB)
            (self.directory / name).chmod(0o755)
        self.provision_sites(SITES + FIRST_CAMERA)

    def run_shell(self, command, **options):
        environment = os.environ | {"PATH": f"{self.directory}:{BINARY_DIRECTORY}:{os.environ['PATH']}"}
        subprocess.run(["bash", "-c", command], cwd=self.directory, env=environment, capture_output=True, **options)

    def provision_sites(self, sites, options=""):
        (self.directory / "sites.csv").write_text(sites)
        self.run_shell(f"ridgeline provision sites.csv valley {options}", check=True)

    def run_loop(self, hook=""):
        """Returns the calls of ssh and rsync."""
        (self.directory / "hook").write_text(hook)
        (self.directory / "calls").write_text("")
        self.run_shell(LOOP)
        return (self.directory / "calls").read_text()

    def list_pending_nodes(self):
        return sorted(path.name for path in (self.directory / "valley/pending").iterdir())

    def test_confirms_only_the_actions_that_succeed(self):
        calls = self.run_loop('case "$*" in *camera@0*) exit 1;; esac')
        self.assertIn(" root@[2001:db8::2]:/etc/ridgeline/camera-0/\n", calls)
        self.assertEqual(self.list_pending_nodes(), ["camera-0"])
        self.run_loop()
        self.assertEqual(self.list_pending_nodes(), [])
        self.assertEqual(self.run_loop(), "")

    def test_keeps_an_action_that_changes_during_its_application(self):
        self.run_loop()
        (self.directory / "valley/operator.token").unlink()
        self.provision_sites(SITES + FIRST_CAMERA)
        # The second revocation leaves the text of the pending file as it is.
        self.run_loop("rm valley/operator.token && ridgeline provision sites.csv valley")
        self.assertEqual(self.list_pending_nodes(), ["gateway-0"])

    def test_stops_a_moved_node_on_its_old_host_before_it_starts_on_the_new_one(self):
        self.run_loop()
        for address in ("2001:db8:1::bad", "2001:db8:1::7"):
            self.provision_sites(SITES.replace("2001:db8:1::2", address) + FIRST_CAMERA)
        self.assertNotIn("disable", self.run_loop('[ "$1" != root@2001:db8:1::7 ] || exit 255'))
        is_empty_host = 'case "$*" in *"test -d"*) exit 1;; esac'
        self.assertNotIn("archive-0/", self.run_loop(f'{is_empty_host}; [ "$1" != root@2001:db8:1::2 ]'))
        self.assertEqual(self.list_pending_nodes(), ["archive-0"])
        calls = self.run_loop(is_empty_host)
        self.assertRegex(calls, "(?s)root@2001:db8:1::2 systemctl disable --now ridgeline-archive@0 .*::7 systemctl")
        self.assertEqual(self.list_pending_nodes(), [])

    def test_does_not_remove_a_node_whose_host_has_a_new_address(self):
        self.run_loop()
        self.provision_sites(SITES + FIRST_CAMERA.replace("::2", "::7"))
        self.assertNotIn("disable", self.run_loop())
        self.assertEqual(self.list_pending_nodes(), [])

    def test_does_not_contact_an_address_at_which_a_node_was_never_installed(self):
        self.provision_sites(SITES + FIRST_CAMERA.replace("::2", "::7"))
        self.assertNotIn("2001:db8::2", self.run_loop('case "$*" in *"test -d"*) exit 1;; esac'))
        self.assertEqual(self.list_pending_nodes(), [])

    def test_does_not_contact_such_an_address_after_several_changes(self):
        for address, options in (("::2", "--new-keys"), ("::7", ""), ("::8", "")):
            self.provision_sites(SITES + FIRST_CAMERA.replace("::2", address), options)
        self.assertNotIn("disable", self.run_loop('case "$*" in *"test -d"*) exit 1;; esac'))
        self.assertEqual(self.list_pending_nodes(), [])

    def move_camera(self, address, options=""):
        self.provision_sites(SITES + FIRST_CAMERA.replace("::2", address), options)

    def assert_camera_moves(self, old_address, new_address):
        is_empty_host = 'case "$*" in *"test -d"*) exit 1;; esac'
        self.run_loop(f'{is_empty_host}; [ "$1" != root@2001:db8{old_address} ]')
        self.assertEqual(self.list_pending_nodes(), ["camera-0"])
        removal = f"root@2001:db8{old_address} systemctl disable --now ridgeline-camera@0 "
        self.assertRegex(self.run_loop(is_empty_host), f"(?s){removal}.*{new_address} systemctl enable")
        self.assertEqual(self.list_pending_nodes(), [])

    def test_stops_a_moved_node_whose_start_was_never_confirmed(self):
        loses_reply = 'case "$*" in *"restart ridgeline-camera@0") exit 255;; esac'
        self.run_loop(loses_reply)
        self.run_loop(loses_reply)
        self.move_camera("::2", "--new-camera-key C1")
        self.move_camera("::7")
        self.assert_camera_moves("::2", "::7")
        self.move_camera("::8")
        self.run_loop(f'{loses_reply}; case "$*" in *"test -d"*) exit 1;; esac')
        self.move_camera("::7")
        self.assert_camera_moves("::8", "::7")

    def test_stops_a_node_that_moves_during_its_installation(self):
        (self.directory / "moved.csv").write_text(SITES + FIRST_CAMERA.replace("::2", "::7"))
        self.run_loop('case "$*" in *camera-0/) cp moved.csv sites.csv; ridgeline provision sites.csv valley;; esac')
        self.assert_camera_moves("::2", "::7")

    def test_sends_a_new_camera_key_over_ssh_without_being_told_to(self):
        self.run_loop()
        (self.directory / "calls").write_text("")
        # No gateway runs, so the command ends at its first failure to read the endpoints.
        (self.directory / "hook").write_text("rm -f valley/endpoints.json")
        self.run_shell("ridgeline apply sites.csv valley --new-camera-key C1")
        self.assertIn("restart ridgeline-camera@0", (self.directory / "calls").read_text())

    def test_stops_a_removed_node(self):
        self.run_loop()
        self.provision_sites(SITES + SECOND_CAMERA, "--remove C1")
        self.assertIn("ssh root@2001:db8::2 systemctl disable --now ridgeline-camera@0 ", self.run_loop())
        self.assertEqual(self.list_pending_nodes(), [])
