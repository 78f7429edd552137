"""Tests the production programs against the kernel's own queues and neighbor table, with no emulator."""

import json
import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# Three cameras offer 4.5 Mbit/s of video.
TRUE_MBIT_S = 4


def run_experiment(*arguments: object) -> Any:
    """Each experiment has its own namespaces, so it needs no privilege and leaves nothing."""
    return json.loads(subprocess.check_output(
        ["unshare", "--user", "--map-root-user", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
         sys.executable, "-B", Path(__file__).with_name("experiments.py"), *map(str, arguments)]))


class NetworkTest(unittest.TestCase):
    def test_slow_radio_delivers_as_much_with_a_wrong_rate_or_none(self) -> None:
        # The right rate is just below the link's, which also carries Ethernet headers. The runs are simultaneous, so
        # that the host's load affects them alike.
        configured_rates = {"right": [0.95 * TRUE_MBIT_S], "too high": [10 * TRUE_MBIT_S], "absent": []}
        with ThreadPoolExecutor(len(configured_rates)) as executor:
            runs = {name: executor.submit(run_experiment, "measure_slow_radio", TRUE_MBIT_S, *rate)
                    for name, rate in configured_rates.items()}
        live_mbit_s = {name: run.result()["live_mbit_s"] for name, run in runs.items()}
        print("Live video in Mbit/s, by configured rate:", live_mbit_s, file=sys.stderr)
        self.assertGreater(live_mbit_s["right"], 0.5 * TRUE_MBIT_S)
        self.assertLess(live_mbit_s["right"], TRUE_MBIT_S)
        for name in ("too high", "absent"):
            self.assertGreaterEqual(live_mbit_s[name], 0.9 * live_mbit_s["right"], name)

    def test_lost_arp_probes_do_not_stall_a_link(self) -> None:
        states = run_experiment("measure_arp_loss")["states"]
        self.assertIn("REACHABLE", states)
        self.assertFalse({"FAILED", "INCOMPLETE"} & set(states), states)

    def test_stale_mac_address_is_resolved_again(self) -> None:
        addresses = run_experiment("measure_stale_mac_address")
        self.assertEqual(addresses["actual"], addresses["expected"])

    def test_datagrams_ignore_routes_through_other_hosts(self) -> None:
        self.assertEqual(run_experiment("measure_detour")["route"], ["relay:0"])

    def test_second_radio_needs_no_routes_and_survives_a_restart(self) -> None:
        with ThreadPoolExecutor() as executor:
            results = list(executor.map(lambda version: run_experiment("measure_second_radio", version), (4, 6)))
        for result in results:
            # The video for the gateway is not copied to the cameras' radio.
            self.assertLess(result["sector_mbit_s"], 1)
