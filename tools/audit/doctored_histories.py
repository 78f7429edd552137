"""Checks `ridgeline check` itself: each single falsification of a passing history must make it fail."""

import json
import random
import shutil
import subprocess
from collections.abc import Callable
from operator import itemgetter
from pathlib import Path
from typing import Any

SCENARIO = """
warmup_s = 3
duration_s = 20
topology = {layout = "chain", hop_count = 4, camera_count = 2}
radio.loss = [0.02, 0.02]
protocol.link_retry_limit = 0
video.bitrate_kbit_s = 200
viewers = {count = 1, cameras_per_viewer = 2, switch_interval_s = 0}
"""
Event = dict[str, Any]


def build_edits(delivery: Event) -> dict[str, tuple[str, Callable[[Event], list[Event]]]]:
    """Returns, by name, the violation that `check` must print and a function that replaces each line of the history."""
    def is_same_block(event: Event, *names: str) -> bool:
        return event["event"] in names and all(event[key] == delivery[key] for key in ("camera", "block"))

    def replace_delivery(*replacements: Event) -> Callable[[Event], list[Event]]:
        return lambda event: [event | fields for fields in replacements] if event == delivery else [event]

    def replace_events(names: str, *replacements: Event) -> Callable[[Event], list[Event]]:
        return lambda event: ([event | fields for fields in replacements] if is_same_block(event, *names.split())
                              else [event])

    def make_missing_event(event: Event) -> Event:
        return event | {"event": "missing", "first_block": event["block"], "last_block": event["block"]}

    def report_long_gap(event: Event) -> list[Event]:
        is_in_gap = (event["event"].startswith("delivered") and event["camera"] == delivery["camera"] and
                     0 <= event["time_us"] - delivery["time_us"] < 7e6)
        if is_in_gap and event["event"] == "delivered_substream":
            return []
        return [make_missing_event(event) if is_in_gap else event]

    def fail_to_decode(event: Event) -> list[Event]:
        if is_same_block(event, "delivered"):
            return [make_missing_event(event)]
        return [] if is_same_block(event, "decoded", "released") else [event]

    digest = {"digest": "0" * 16}
    return {
        "no edit": ("promise 4 (decodes at 30% symbol loss): holds", lambda event: [event]),
        "wrong bytes delivered": ("corrupt", replace_delivery(digest)),
        "wrong bytes read back": ("corrupt", replace_events("read_back", digest)),
        "block never captured": ("corrupt", replace_events("captured")),
        "another block's bytes": ("corrupt", replace_delivery({"block": delivery["block"] + 1})),
        "silent gap": ("unreported_missing", replace_delivery()),
        "stall notice without a range": ("unreported_missing", replace_delivery(
            {"event": "missing", "first_block": delivery["block"], "last_block": None})),
        "range of all future blocks": ("unreported_missing", replace_delivery(
            {"event": "missing", "time_us": 3_000_000, "first_block": 0, "last_block": 2**63})),
        "live block called priming": ("unreported_missing", replace_delivery({"event": "primed"})),
        "second delivery": ("duplicate", replace_delivery({}, {})),
        "reused block number": ("duplicate", replace_events("captured", {}, digest)),
        "delivery after a later block": ("out_of_order", replace_delivery({"time_us": delivery["time_us"] + 900_000})),
        "late delivery": ("late", replace_delivery({"time_us": delivery["time_us"] + 2_000_000})),
        "delayed release": ("held_back", replace_events("released", {"time_us": delivery["time_us"] + 1})),
        "saved block not read back": ("saved_lost", replace_events("read_back")),
        "three copies on one node": ("saved_without_quorum", replace_events("durable", {"archive": 0})),
        "saved too early": ("saved_without_quorum", replace_events("saved", {"time_us": 0})),
        "gap of 7 s": ("slow_reroute", report_long_gap),
        "one of under 100 blocks not decoded": ("VIOLATED", fail_to_decode),
        "no end": ("cannot pass", lambda event: [] if event["event"] == "finished" else [event]),
        "no subscription": ("VIOLATED", lambda event: [] if "viewer" in event else [event]),
    }


def find_undetected_edits(program: Path, directory: Path, seed: int) -> list[str]:
    (directory / "scenario.toml").write_text(SCENARIO)
    subprocess.run([program, "simulate", directory / "scenario.toml", "--seed", str(seed), "--output", directory],
                   check=True, capture_output=True)
    files = {path.name: [json.loads(line) for line in path.read_text().splitlines()]
             for path in sorted((directory / "history").iterdir())}
    delivery = random.Random(seed).choice([event for events in files.values() for event in events
                                           if event["event"] == "delivered" and 6e6 < event["time_us"] < 12e6])
    findings = []
    for name, (expected, edit) in build_edits(delivery).items():
        shutil.rmtree(directory / "history")
        (directory / "history").mkdir()
        for file_name, events in files.items():
            edited = sorted((result for event in events for result in edit(event)), key=itemgetter("time_us"))
            (directory / "history" / file_name).write_text("".join(json.dumps(event) + "\n" for event in edited))
        result = subprocess.run([program, "check", directory], capture_output=True, text=True)
        if result.returncode != (name != "no edit") or expected not in result.stdout:
            findings.append(f"{name}: expected {expected!r}, got status {result.returncode} and {result.stdout!r}")
    return findings
