"""The runs behind docs/results.md, and the record that each one leaves in docs/results.jsonl."""

import argparse
import math
import random
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import TypedDict

from measure import RUNNABLE_SCENARIOS, TARGETS
from measurement import ROOT, Result, Run, count_cores, describe_hardware, execute_run, format_overrides

CURRENT_VERSION = "current"
BASELINE_COMMITS = {"0.8.0": "5d6cdc4", "0.1.0": "1f33acc"}
# The emulator of 0.1.0 passes 5% of the frames in a fade, and queues 1 s.
FIRST_VERSION_RADIO = ("radio.fade_loss=0.95", "radio.queue_frames=5000")
SHORT_RUN = ("duration_s=20",)
REPEAT_COUNT = 3
# Each version runs on the same maps.
FIRST_COMPARISON_SEED = 9601
# Fewer than the valley keeps busy on the reference host.
SCARCE_CORE_COUNT = 20

GOODPUT_MAP = Path(__file__).with_name("goodput_map.toml")
LOAD_FACTORS = [0.3, 0.5, 0.7, 0.85, 1.0, 1.4, 2.0, 3.0, 4.0]
DESIGNS = {"defaults": (), "no substream": ("protocol.substream=off",), "no repair": ("protocol.repair=off",),
           "recovered blocks only": ("protocol.substream=off", "protocol.repair=off"),
           "greedy forwarding": ("protocol.forwarding=greedy",)}

# The scenario and overrides for each kind of radio, and the offered loads as shares of the capacity limit.
RADIO_KINDS: dict[str, tuple[Path, tuple[str, ...]]] = {
    "full duplex": (GOODPUT_MAP, ("radio.rate_mbit_s=15",)),
    **{name: (ROOT / "scenarios" / f"{scenario}.toml", ())
       for name, scenario in (("half duplex", "half_duplex_overload"), ("a rate per link", "link_rates"),
                              ("shared channels", "shared_channels"))}}
LOADS_OVER_LIMIT = [0.3, 0.5, 0.7, 0.9, 1.25, 2.0, 3.0]

FIELDS = ["viewable_ratio", "viewable_ratio_p1", "live_ratio_p1", "longest_freeze_ms", "frame_latency_ms.p50",
          "frame_latency_ms.p99", "violations"]
SECTION_FIELDS = {"scenarios": ["watched_viewable_ratio", "saved_ratio", "captured_mbit_s", "capacity_limit_mbit_s",
                                "time_budget.frame_latency_limit_ms.p99"],
                  "goodput": ["goodput_over_bound"],
                  "overload": ["captured_mbit_s", "shown_mbit_s", "capacity_limit_mbit_s"],
                  "versions": ["cpu_cores", "cpu_cores.relay", "radio_cost_over_floor"]}


class Record(TypedDict):
    job: str
    # None for the scenario's own.
    seed: int | None
    hardware: str
    is_check_passed: bool
    # By report field. All are None if the run failed.
    figures: dict[str, float | None]


@dataclass(frozen=True)
class Job:
    # A path whose first component is the section.
    name: str
    scenario: Path
    overrides: tuple[str, ...] = ()
    has_random_seed: bool = False
    seed: int | None = None
    runtime: str = "simulate"
    version: str = CURRENT_VERSION
    core_count: int | None = None
    # Scales the cameras' bitrates to this share of the capacity limit.
    load_over_limit: float | None = None

    def get_section(self) -> str:
        return self.name.partition("/")[0]


def get_scenario_path(name: str) -> Path:
    return ROOT / "scenarios" / f"{name}.toml"


def list_version_jobs() -> list[Job]:
    """In this order the versions alternate."""
    cases: list[tuple[str, str, int | None]] = [("valley", "0.8.0", None),
                                                (f"on {SCARCE_CORE_COUNT} cores", "0.8.0", SCARCE_CORE_COUNT),
                                                ("on the radios of 0.1.0", "0.1.0", None)]
    return [Job(f"versions/{name}/{version}/{index}", get_scenario_path("valley"),
                SHORT_RUN + (FIRST_VERSION_RADIO if (baseline, version) == ("0.1.0", CURRENT_VERSION) else ()),
                seed=FIRST_COMPARISON_SEED + index, runtime="up", version=version, core_count=core_count)
            for name, baseline, core_count in cases for index in range(REPEAT_COUNT)
            for version in (baseline, CURRENT_VERSION)]


def list_jobs() -> list[Job]:
    return [*(Job(f"scenarios/{name}/{index}", get_scenario_path(name), has_random_seed=True)
              for name in RUNNABLE_SCENARIOS for index in range(REPEAT_COUNT)),
            *(Job(f"goodput/{design}/{load}", GOODPUT_MAP, (f"radio.load_factor={load}", *overrides))
              for design, overrides in DESIGNS.items() for load in LOAD_FACTORS),
            *(Job(f"overload/{kind}/{load}", scenario, overrides, load_over_limit=load)
              for kind, (scenario, overrides) in RADIO_KINDS.items() for load in LOADS_OVER_LIMIT),
            *list_version_jobs()]


def compute_baseline_frame_latency(result: Result) -> dict[str, float]:
    """Returns `frame_latency_ms` for a version that lacks it. Such a version delivers a block's frames together."""
    interval = result.read_events("testbed*", "interval")[0]
    blocks = {(block["camera"], block["block"]): block for block in result.read_measured_blocks()}
    latencies_us = sorted(
        event["time_us"] - block["capture_us"] - block["duration_us"] * index / block["frames"]
        for event in result.read_events("viewer-*", "delivered")
        if event["viewer"] not in interval["recording_viewers"]
        if (block := blocks.get((event["camera"], event["block"]))) for index in range(block["frames"]))
    return {f"p{percent}": latencies_us[math.ceil(percent * len(latencies_us) / 100) - 1] / 1000
            for percent in (50, 99) if latencies_us}


def compute_bitrate_kbit_s(program: Path, scenario: Path, arguments: list[str], load_over_limit: float) -> int:
    """Returns the cameras' mean bitrate at which they offer `load_over_limit` of the capacity limit."""
    reference_kbit_s = 1000
    output = subprocess.check_output([program, "capacity", scenario, "--limit-only", *arguments,
                                      "--set", f"video.bitrate_kbit_s={reference_kbit_s}"], text=True)
    match = re.search(r"video is ([0-9.]+) of it", output)
    if not match:
        raise ValueError(f"`ridgeline capacity {scenario}` printed no load: {output!r}")
    return round(reference_kbit_s * load_over_limit / float(match[1]))


def execute_job(job: Job, program: Path, options: argparse.Namespace) -> Record:
    seed = random.randrange(1000, 1_000_000) if job.has_random_seed else job.seed
    arguments = format_overrides(job.overrides) + ([] if seed is None else ["--seed", str(seed)])
    if job.load_over_limit is not None:
        bitrate_kbit_s = compute_bitrate_kbit_s(program, job.scenario, arguments + format_overrides(options.set),
                                                job.load_over_limit)
        arguments += format_overrides([f"video.bitrate_kbit_s={bitrate_kbit_s}"])
    if job.runtime == "simulate":
        arguments += ["--threads", str(max(1, count_cores() // options.jobs))]
    run = Run(job.scenario, job.name.replace(" ", "_"), arguments, job.runtime, program, job.core_count)
    result = execute_run(run, options, keeps_history=True)
    if result.report and "frame_latency_ms" not in result.report:
        result.report["frame_latency_ms"] = compute_baseline_frame_latency(result)
    result.delete_history()

    fields = FIELDS + SECTION_FIELDS[job.get_section()]
    if job.get_section() == "scenarios":
        fields += TARGETS[job.scenario.stem]
    figures = {field: None if (figure := result.get_figure(field)) is None else round(figure, 6) for field in fields}
    return Record(job=job.name, seed=seed, hardware=describe_hardware(), is_check_passed=result.is_check_passed,
                  figures=figures)
