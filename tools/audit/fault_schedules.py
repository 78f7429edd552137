"""The audit's scenarios. Faults are drawn independently of each other, so they overlap."""

import json
import random
from dataclasses import dataclass

from rtsp_camera import BITRATE_KBIT_S

WARMUP_S = 8
FAULT_DURATION_S = 45
RADIO_GATEWAY_COUNT = 2
# At load_factor 0.12 a radio carries 7 cameras. The busiest relays saturate at about 0.2, which leaves no airtime for
# backfill, so `overload` goes beyond that only while its throttles last.
VALLEY = """
radio.load_factor = 0.12
[topology]
width_km = 16.0
height_km = 8.0
relay_count = 84
camera_count = 24
gateway_positions_km = [[2, 2], [2, 6]]
camera_hops = [3, 7]
"""
# Outdoor 802.11 radios that are configured with twice their true rate. Half duplex halves a relay's capacity.
FIELD_VALLEY = VALLEY.replace("radio.load_factor = 0.12", """radio.load_factor = 0.05
radio.access_overhead_us = 200
radio.half_duplex = true
radio.mac_retry_limit = 7
radio.queue_frames = 1000
radio.hop_delay_ms = [2.5, 7.5]
radio.configured_rate_factor = 2""")
CHAIN = """
topology = {layout = "chain", hop_count = 12, camera_count = 8}
radio = {loss = [0.036, 0.036], burst_ms = [5, 25], drift_period_s = 0}
protocol.link_retry_limit = 0
"""
JITTER_VALLEY = VALLEY.replace("radio.load_factor = 0.12", "radio.load_factor = 0.06\nradio.hop_delay_ms = [2, 50]")
EXPIRING_VALLEY = "\narchive = {retention_s = 15, segment_mib = 4}" + VALLEY
PROFILES = ["mesh", "storage", "overload", "field", "coding", "restarts", "stalls", "retention"]
Event = dict[str, str | float | list[float]]


@dataclass
class FaultDrawer:
    generator: random.Random
    duration_s: float

    def draw_event(self, actions: str, targets: list[str]) -> Event:
        action = self.generator.choice(actions.split())
        duration_s = self.generator.choice([0.2, 0.5, 1, 2.5, 4, 8, 12]) * self.generator.uniform(0.7, 1.3)
        start_s = self.generator.uniform(1, self.duration_s - duration_s)
        event: Event = {"at_s": round(start_s, 2), "duration_s": round(duration_s, 2), "action": action,
                        "target": self.generator.choice(targets)}
        if action == "rollback":
            event["snapshot_at_s"] = round(self.generator.uniform(0, start_s - 0.5), 2)
        elif action == "clock_step":
            event["offset_s"] = self.generator.choice([-1, 1]) * self.generator.choice([3, 3600, 3e8])
        elif action == "steal":
            event["share"] = self.generator.choice([0.2, 0.5, 0.7])
        return event

    def draw_mesh_events(self) -> list[Event]:
        targets = ["busiest_relays:3", "random_relays:8", "gateway_neighbors:0:3", "gateway_neighbors:1:3",
                   "area:7:4:2"]
        weather: Event = {"at_s": 10, "duration_s": 25, "action": "weather", "center_km": [3, 4], "radius_km": 3,
                          "velocity_km_s": [0.4, 0], "extra_loss": 0.25, "ramp_s": 2}
        return [weather] + [self.draw_event("kill pause isolate one_way_links clock_step", targets) for _ in range(14)]

    def draw_storage_events(self) -> list[Event]:
        archives = [f"archive:{index}" for index in range(3)]
        # Promise 3 covers the loss of one disk.
        unreliable_archive = [self.generator.choice(archives)]
        groups = [(6, "kill pause isolate clock_step", archives), (3, "wipe rollback", unreliable_archive),
                  (6, "kill pause isolate isolate_radio isolate_wired wipe clock_step", ["gateway:0", "gateway:1"]),
                  (10, "kill pause isolate wipe rollback clock_step", ["random_cameras:3", "camera:0", "camera:1"])]
        return [self.draw_event(actions, targets) for count, actions, targets in groups for _ in range(count)]

    def draw_restart_events(self) -> list[Event]:
        """Restarts of all wired nodes at once, old and empty disks in every role, and reboots around an outage."""
        outage: Event = {"at_s": round(self.generator.uniform(1, self.duration_s - 4), 2), "action": "kill"}
        events: list[Event] = [
            {**outage, "target": target, "duration_s": round(self.generator.uniform(0.2, 3), 2)}
            for target in ("gateway:0", "gateway:1", "archive:0", "archive:1", "archive:2")]
        groups = [(4, "wipe rollback kill", [f"archive:{self.generator.randrange(3)}"]),
                  (4, "wipe rollback", ["gateway:0", "gateway:1"]),
                  (4, "wipe rollback", ["busiest_relays:3", "random_relays:10"]), (1, "kill", ["all_cameras"])]
        events += [self.draw_event(actions, targets) for count, actions, targets in groups for _ in range(count)]
        for camera in range(12):
            target, start_s = f"camera:{camera}", round(self.generator.uniform(1, self.duration_s - 20), 2)
            events.append({"at_s": start_s, "duration_s": 10, "action": "isolate", "target": target})
            events.append({"at_s": start_s + 1, "duration_s": 0.2, "action": "kill", "target": target})
            # The second reboot follows the first boot's handshake closely.
            reboot: Event = {"at_s": round(start_s + 10 + self.generator.uniform(0.1, 5), 2), "duration_s": 0.5,
                             "action": "kill", "target": target}
            events.append(reboot if camera % 3 else {**reboot, "action": "rollback", "snapshot_at_s": start_s + 8})
        return events

    def draw_stall_events(self) -> list[Event]:
        targets = ["gateway:0", "gateway:1", "archive:0", "archive:1", "archive:2", "random_cameras:8",
                   "busiest_relays:4", "random_relays:20"]
        return [self.draw_event("steal steal pause", [target]) for target in targets * 3]

    def draw_viewer_gateway_events(self, gateway_count: int) -> list[Event]:
        targets = [f"gateway:{RADIO_GATEWAY_COUNT + index}" for index in range(gateway_count)]
        return [self.draw_event("kill pause isolate steal", targets) for _ in range(3 * gateway_count)]

    def draw_overload_events(self) -> list[Event]:
        # One throttle per node. Stacked ones leave a radio too slow to carry a keyframe within 2 s.
        return [{"at_s": round(self.generator.uniform(1, self.duration_s - 15), 2), "duration_s": 15,
                 "action": "throttle", "target": target, "factor": round(self.generator.uniform(0.2, 0.5), 2)}
                for target in ("all_relays", "random_cameras:6")]


def format_scenario(profile: str, seed: int, video_keys: str, viewer_gateway_count: int = 0) -> str:
    """`video_keys` are further keys of the inline table `video`. The profile `coding` has no viewer gateways."""
    drawer = FaultDrawer(random.Random(f"{profile} {seed}"), FAULT_DURATION_S)
    events = drawer.draw_mesh_events() if profile in ("mesh", "overload", "field") else []
    events += drawer.draw_storage_events() if profile in ("storage", "overload", "field", "retention") else []
    events += drawer.draw_restart_events() if profile == "restarts" else []
    events += drawer.draw_stall_events() if profile == "stalls" else []
    events += drawer.draw_overload_events() if profile == "overload" else []
    events += drawer.draw_viewer_gateway_events(viewer_gateway_count) if profile != "coding" else []
    text = (f"seed = {seed}\nwarmup_s = {WARMUP_S}\nduration_s = 0\ndrain_s = 3\nviewers.count = 0\n"
            f"video = {{{video_keys}, bitrate_kbit_s = {BITRATE_KBIT_S}}}")
    text += {"coding": CHAIN, "field": FIELD_VALLEY, "stalls": JITTER_VALLEY,
             "retention": EXPIRING_VALLEY}.get(profile, VALLEY)
    text += "" if profile == "coding" else f"viewer_gateway_count = {viewer_gateway_count}\n"
    for event in sorted(events, key=lambda event: event["at_s"]):
        text += "\n[[event]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in event.items())
    return text
