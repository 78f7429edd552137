#!/usr/bin/env python3
"""Simulates a 12-hop chain without retransmission over a grid of route loss and burst length.

Rewrites the tables in journal/loss-sweep.md.
"""

import argparse
import itertools
import math
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from measurement import (ROOT, Result, Run, add_run_options, build_default_program, count_cores, describe_command,
                         execute_run, format_overrides, format_table, parse_file_path, parse_positive_integer,
                         replace_section)

SCENARIO = ROOT / "scenarios" / "chain_30_percent.toml"
# Route loss in percent, and burst length in milliseconds. The last burst length is beyond the default range.
CASES = [(0, 25), *itertools.product([3, 10, 20, 30, 45, 60], [5, 25, 100]), *itertools.product([3, 10, 20, 30], [250])]
COMPARED_CASES = [(3, 25), (30, 5), (30, 100)]
ADAPTATIONS = ["repair_count", "burstiness", "pacing", "symbol_size"]
CALIBRATION_RUN_COUNT = 3
CALIBRATION_DURATION_S = 50
PROMISED_DECODE_RATIO = 0.99


@dataclass(frozen=True)
class Cell:
    link_loss: float
    result: Result
    decode_ratio: float

    def format_figure(self, field: str, specification: str) -> str:
        figure = self.result.get_figure(field)
        return "-" if figure is None else format(figure, specification)

    def format_decode_ratio(self) -> str:
        text = f"{self.decode_ratio:.2%}"
        return text if self.decode_ratio >= PROMISED_DECODE_RATIO else f"**{text}**"


def compute_decode_ratio(result: Result) -> float:
    """Returns the share of the blocks sent in the measured interval that a gateway decoded."""
    measured = {(block["camera"], block["block"]) for block in result.read_measured_blocks()}
    sent = {(event["camera"], event["block"]) for event in result.read_events("camera-*", "sent") if not event["shed"]}
    decoded = {(event["camera"], event["block"]) for event in result.read_events("gateway-*", "decoded")}
    return len(measured & sent & decoded) / max(1, len(measured & sent))


def measure_cell(name: str, link_loss: float, burst_ms: int, overrides: Sequence[str],
                 options: argparse.Namespace) -> Cell:
    arguments = format_overrides([f"radio.loss=[{link_loss}, {link_loss}]", f"radio.burst_ms=[{burst_ms}, {burst_ms}]",
                                  "viewers.count=0", "drain_s=4", *overrides])
    result = execute_run(Run(SCENARIO, name, ["--threads", "1", *arguments]), options, keeps_history=True)
    result.require_completion()
    cell = Cell(link_loss, result, compute_decode_ratio(result))
    result.delete_history()
    return cell


def calibrate_link_loss(loss_percent: int, burst_ms: int, options: argparse.Namespace) -> float:
    """Returns the link loss that gives this route symbol loss. Senders pause in fades, so no formula does."""
    target_log_loss = math.log(100 / (100 - loss_percent))
    link_loss = target_log_loss / 12 * math.pow(burst_ms / 5, 0.35)
    for index in range(CALIBRATION_RUN_COUNT if loss_percent else 0):
        cell = measure_cell(f"calibration-{loss_percent}-{burst_ms}-{index}", link_loss, burst_ms,
                            [f"duration_s={CALIBRATION_DURATION_S}"], options)
        route_loss = min(0.99, max(0.001, cell.result.get_figure("route_symbol_loss.p50") or 1))
        link_loss = min(0.5, round(link_loss * target_log_loss / -math.log1p(-route_loss), 4))
    return link_loss


def format_sweep(cells: dict[tuple[int, int], Cell]) -> str:
    return format_table(
        ["burst, ms", "link loss", "route loss", "decoded", "on time", "send ratio", "p50 latency, ms", "p99"],
        ([str(burst_ms) if loss else "-", f"{cell.link_loss:.1%}", cell.format_figure("route_symbol_loss.p50", ".1%"),
          cell.format_decode_ratio(), cell.format_figure("on_time_ratio", ".2%"),
          cell.format_figure("camera_send_ratio", ".2f"), cell.format_figure("latency_ms.p50", ".0f"),
          cell.format_figure("latency_ms.p99", ".0f")] for (loss, burst_ms), cell in cells.items()))


def format_variants(title: str, variants: dict[str, list[Cell]]) -> str:
    return format_table(
        [title, *(f"{loss}% loss, {burst_ms} ms bursts" for loss, burst_ms in COMPARED_CASES)],
        ([f"`{name}`", *(f"{cell.format_decode_ratio()} / {cell.format_figure('radio_cost_over_floor', '.2f')} / "
                         f"{cell.format_figure('latency_ms.p99', '.0f')}" for cell in cells)]
         for name, cells in variants.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=parse_positive_integer, default=400, metavar="N",
                        help="measured length of each run (default: 400)")
    parser.add_argument("--page", type=parse_file_path, default=ROOT / "journal" / "loss-sweep.md", metavar="FILE",
                        help="the page to rewrite (default: journal/loss-sweep.md)")
    add_run_options(parser, "loss-sweep", default_job_count=count_cores())
    options = parser.parse_args()
    build_default_program(options)

    cases = sorted(CASES, key=lambda case: (case[0] > 0, case[1]))
    with ThreadPoolExecutor(options.jobs) as executor:
        link_losses = {case: executor.submit(calibrate_link_loss, case[0], case[1], options) for case in cases}

        def measure_variant(variant: tuple[tuple[int, int], str]) -> Cell:
            (loss, burst_ms), switch = variant
            overrides = [f"duration_s={options.duration_s}", *([f"protocol.{switch}"] if switch else [])]
            link_loss = link_losses[loss, burst_ms].result()
            return measure_cell(f"{loss}-{burst_ms}-{switch}", link_loss, burst_ms, overrides, options)

        switches = [f"disabled_adaptation={name}" for name in ADAPTATIONS]
        variants = [(case, "") for case in cases] + [(case, switch) for switch in switches for case in COMPARED_CASES]
        cells = dict(zip(variants, executor.map(measure_variant, variants)))

    replace_section(options.page, "sweep", f"{format_sweep({case: cells[case, ''] for case in cases})}\n\n"
                    f"Command: `{describe_command()}`. One run of {options.duration_s} s per row.")
    rows = {"none": "", **dict(zip(ADAPTATIONS, switches))}
    replace_section(options.page, "disabled_adaptation", format_variants(
        "`disabled_adaptation`",
        {name: [cells[case, switch] for case in COMPARED_CASES] for name, switch in rows.items()}))


if __name__ == "__main__":
    main()
