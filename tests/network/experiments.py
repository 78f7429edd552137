"""Runs the production programs on links that the kernel impairs. `experiments.py NAME [ARGUMENT]...` prints JSON.

It must be process 1 of new namespaces; see test_network.py.
"""

import json
import re
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from installation import Installation, create_networks, run_command, wait_until

# The relay is the only route of the cameras, whose synthetic video has 1.5 Mbit/s each.
SITES = {"G1": "gateway,45.000,-120.00", "R1": "relay,45.020,-120.00", "C1": "camera,45.040,-120.00",
         "C2": "camera,45.040,-120.01", "C3": "camera,45.040,-119.99", "A1": "archive"}
CAMERAS = ("C1", "C2", "C3")
WARMUP_S = 10
MEASURED_S = 30


def provision_installation(directory: Path, rate_mbit_s: str | None) -> Installation:
    """Creates the hosts, and starts no node. `rate_mbit_s` is every node's configured rate."""
    installation = Installation(directory)
    installation.sites = dict(SITES)
    (directory / "settings.toml").write_text(f"data_directory = '{directory}/data'\nvideo.source = 'synthetic'\n"
                                             f"http.console_directory = '{directory}/console'\n")
    installation.provision_sites()
    for index, path in enumerate(sorted(installation.output_directory.glob("nodes/*/node.toml"))):
        text = re.sub(r"(?m)^ *rate_mbit_s = .*\n", "", path.read_text())
        text = re.sub(r"(?m)^ *seed = .*", f"seed = {index}", text)
        text = re.sub(r"(?m)^ *keyframe_phase = .*", f"keyframe_phase = {index % 3 / 3}", text)
        path.write_text(text.replace("[radio]", f"[radio]\nrate_mbit_s = {rate_mbit_s}") if rate_mbit_s else text)
    for site in SITES:
        installation.create_host(site)
    return installation


def wait_until_all_live(installation: Installation, is_live: bool = True) -> None:
    wait_until(lambda: all(installation.get_camera(site).get("live") == is_live for site in CAMERAS),
               f"live is {is_live} for all cameras")


def start_nodes(installation: Installation) -> None:
    for site in SITES:
        installation.apply_action(site, "restart")
    wait_until_all_live(installation)


def measure_slow_radio(directory: Path, true_mbit_s: str, configured_mbit_s: str | None = None) -> dict[str, float]:
    """Puts a token bucket with a queue of 2 s on the relay's radio, and measures the live video of a viewer."""
    installation = provision_installation(directory, configured_mbit_s)
    run_command("tc", "-netns", "R1", "qdisc", "add", "dev", "radio", "root", "tbf", "rate", f"{true_mbit_s}mbit",
                "burst", "8k", "latency", "2s")
    start_nodes(installation)
    output = installation.run_ridgeline("watch", "--json", "--duration-s", WARMUP_S + MEASURED_S, "--endpoints",
                                        installation.output_directory / "endpoints.json",
                                        *map(installation.get_index, CAMERAS))
    states = [event for event in map(json.loads, output.splitlines()) if event["event"] == "state"]
    states = states[-MEASURED_S * len(CAMERAS):]
    return {"live_mbit_s": sum(state["bitrate_kbit_s"] for state in states) / MEASURED_S / 1000}


def set_parameter(site: str, name: str, value: int) -> None:
    run_command("ip", "netns", "exec", site, "sysctl", f"net.ipv4.{name}={value}")


def read_arp_entry(address: str) -> dict[str, Any]:
    """The relay's entry for `address`."""
    return dict(json.loads(run_command("ip", "-json", "-netns", "R1", "neighbor", "show", address))[0])


def start_with_short_arp_timers(directory: Path) -> str:
    """Returns the gateway's address. An entry of the relay that is not confirmed fails within 5 s."""
    installation = provision_installation(directory, None)
    for name, value in {"base_reachable_time_ms": 2000, "delay_first_probe_time": 1, "retrans_time_ms": 100}.items():
        set_parameter("R1", f"neigh.radio.{name}", value)
    start_nodes(installation)
    return str(installation.nodes["G1"]["address"].partition(":")[0])


def measure_stale_mac_address(directory: Path) -> dict[str, str]:
    """The relay holds the MAC address of the gateway's replaced hardware, and still hears the gateway."""
    gateway_address = start_with_short_arp_timers(directory)
    true_address = read_arp_entry(gateway_address)["lladdr"]
    run_command("ip", "-netns", "R1", "neighbor", "replace", gateway_address, "dev", "radio", "lladdr",
                "02:00:00:00:00:01", "nud", "reachable")
    wait_until(lambda: read_arp_entry(gateway_address).get("lladdr") == true_address,
               "the relay has resolved the gateway's address again")
    return {"expected": true_address, "actual": read_arp_entry(gateway_address)["lladdr"]}


def measure_arp_loss(directory: Path) -> dict[str, Any]:
    """The gateway stops answering ARP, as if every probe were lost, and later comes back with a new MAC address."""
    gateway_address = start_with_short_arp_timers(directory)
    set_parameter("G1", "conf.radio.arp_ignore", 8)
    states = set()
    for _ in range(80):
        time.sleep(0.1)
        states.update(read_arp_entry(gateway_address)["state"])

    set_parameter("G1", "conf.radio.arp_ignore", 0)
    new_address = "02:00:00:00:00:01"
    run_command("ip", "-netns", "G1", "link", "set", "radio", "address", new_address)
    wait_until(lambda: read_arp_entry(gateway_address).get("lladdr") == new_address,
               "the relay has learned the new MAC address")
    return {"states": sorted(states)}


def measure_detour(directory: Path) -> dict[str, Any]:
    """Host routes as babeld leaves them: through a host that has died, and a retracted one."""
    installation = provision_installation(directory, None)
    addresses = {site: installation.nodes[site]["address"].partition(":")[0] for site in ("G1", "R1")}
    run_command("ip", "-netns", "R1", "route", "add", "unreachable", addresses["G1"])
    for site in CAMERAS:
        run_command("ip", "-netns", site, "route", "add", addresses["R1"], "via", "10.64.9.9", "dev", "radio", "onlink")
    start_nodes(installation)
    return {"route": installation.get_camera("C1")["route"]}


def measure_second_radio(directory: Path, ip_version: str) -> dict[str, Any]:
    """The cameras are on the relay's second radio, which has no host route, restarts, and is then replaced."""
    installation = provision_installation(directory, None)
    addresses = {site: installation.nodes[site]["address"].partition(":")[0] for site in ("G1", "R1", *CAMERAS)}
    address_options = {site: f"{address}/12" for site, address in addresses.items()}
    if ip_version == "6":
        address_options = {site: f"2001:db8::{address}/64 nodad" for site, address in addresses.items()}
        for path in installation.output_directory.glob("nodes/*/node.toml"):
            path.write_text(re.sub(r"([0-9.]+):7400", r"[2001:db8::\1]:7400", path.read_text()))
        for site, options in address_options.items():
            run_command("ip", "-netns", site, "address", "add", *options.split(), "dev", "radio")
    run_command("ip", "-batch", "-", input="link add sector up type bridge\n"
                + "".join(f"link set {site}-radio master sector\n" for site in CAMERAS))

    def start_radio() -> None:
        run_command("ip", "-netns", "R1", "-batch", "-",
                    input=f"link set radio1 up\naddress replace {address_options['R1']} dev radio1\n")

    def create_radio() -> None:
        run_command("ip", "link", "add", "R1-radio1", "up", "master", "sector", "type", "veth", "peer", "name",
                    "radio1", "address", "02:00:00:00:00:02", "netns", "R1")
        start_radio()

    create_radio()
    start_nodes(installation)
    for command, restore_radio in ((["set", "radio1", "down"], start_radio), (["delete", "radio1"], create_radio)):
        run_command("ip", "-netns", "R1", "link", *command)
        wait_until_all_live(installation, is_live=False)
        restore_radio()
        wait_until_all_live(installation)

    def count_sent_bytes() -> int:
        link = json.loads(run_command("ip", "-json", "-statistics", "-netns", "R1", "link", "show", "radio1"))[0]
        return int(link["stats64"]["tx"]["bytes"])

    sent_bytes = count_sent_bytes()
    time.sleep(2)
    return {"sector_mbit_s": (count_sent_bytes() - sent_bytes) * 8 / 2e6}


if __name__ == "__main__":
    create_networks()
    # The nodes end with the namespaces, and so does /run.
    print(json.dumps(globals()[sys.argv[1]](Path(tempfile.mkdtemp(dir="/run")), *sys.argv[2:])))
