"""Writes the generated tables of docs/results.md, and its plots, from the records of the runs."""

import json
from collections import defaultdict
from pathlib import Path
from typing import TYPE_CHECKING

from measure import TARGETS, format_bounds, format_range, meets_target
from measurement import ROOT, format_table, replace_section
from results_jobs import Record

if TYPE_CHECKING:
    from matplotlib.figure import Figure

# Header and decimal places, by report field.
VIEWABLE_COLUMNS = {"viewable_ratio": ("viewable", 4), "viewable_ratio_p1": ("worst 1%", 3)}
SCENARIO_COLUMNS = {**VIEWABLE_COLUMNS, "live_ratio_p1": ("live, worst 1%", 3),
                    "frame_latency_ms.p99": ("frame p99, ms", 0),
                    "time_budget.frame_latency_limit_ms.p99": ("its limit", 0)}
VERSION_COLUMNS = {**VIEWABLE_COLUMNS, "frame_latency_ms.p50": ("frame p50, ms", 0),
                   "frame_latency_ms.p99": ("frame p99, ms", 0), "cpu_cores.relay": ("relay cores", 1),
                   "cpu_cores": ("all cores", 1), "radio_cost_over_floor": ("airtime", 2),
                   "violations": ("violations", 0)}
# The viewable ratio of 0.8.0 and, where known, that of its worst 1%, by scenario.
RELEASED_FIGURES: dict[str, list[float]] = json.loads((ROOT / "docs" / "results-0.8.0.json").read_text())

# By the job name's components between the section and the last one.
Groups = dict[tuple[str, ...], list[Record]]


def group_records(records: list[Record], section: str) -> Groups:
    groups: Groups = defaultdict(list)
    for record in records:
        record_section, *key, _ = record["job"].split("/")
        if record_section == section:
            groups[tuple(key)].append(record)
    return groups


def format_figures(records: list[Record], field: str, decimal_count: int) -> str:
    figures = [record["figures"].get(field) for record in records]
    return format_range([None if figure is None else round(figure, decimal_count) for figure in figures], "–")


def describe_misses(scenario: str, records: list[Record]) -> str:
    misses = []
    for field, target in {**TARGETS[scenario], "violations": {"max": 0.0}}.items():
        if missed := [record for record in records if not meets_target(record["figures"].get(field), target)]:
            figures = format_figures(missed, field, 0 if "_ms" in field else 5)
            misses.append(f"`{field}` **{figures}** ({format_bounds(target)}) in {len(missed)}/{len(records)}")
    if failure_count := sum(not record["is_check_passed"] for record in records):
        misses.append(f"`check` **failed** in {failure_count}/{len(records)}")
    return "; ".join(misses) or f"none in {len(records)}"


def format_cells(records: list[Record], columns: dict[str, tuple[str, int]]) -> list[str]:
    return [format_figures(records, field, decimal_count) for field, (_, decimal_count) in columns.items()]


def format_load_over_limit(records: list[Record]) -> str:
    return format_range([round(offered / limit, 2) if (limit := record["figures"].get("capacity_limit_mbit_s"))
                         and (offered := record["figures"]["captured_mbit_s"]) else None for record in records], "–")


def format_scenario_table(groups: Groups) -> str:
    return format_table(
        ["scenario", "load over limit", "0.8.0", *(header for header, _ in SCENARIO_COLUMNS.values()),
         "missed targets"],
        [[scenario, format_load_over_limit(records),
          "; ".join(f"{ratio:g}" for ratio in RELEASED_FIGURES.get(scenario, [])),
          *format_cells(records, SCENARIO_COLUMNS), describe_misses(scenario, records)]
         for (scenario,), records in groups.items()])


def format_version_table(groups: Groups) -> str:
    return format_table(["case", "version", *(header for header, _ in VERSION_COLUMNS.values()), "runs"],
                        [[*key, *format_cells(records, VERSION_COLUMNS), str(len(records))]
                         for key, records in groups.items()])


def format_hardware(groups: Groups) -> str:
    hardware = sorted({record["hardware"] for records in groups.values() for record in records})
    return f"Hardware: {'; '.join(hardware)}."


def create_figure(width_inches: float) -> "Figure":
    # Imported here, so that a host which only runs a shard does not need matplotlib.
    import matplotlib
    from matplotlib.figure import Figure

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "ridgeline", "lines.markersize": 4})
    return Figure(figsize=(width_inches, 4), layout="constrained")


def list_shown_bitrates(records: list[Record]) -> list[tuple[float, float]]:
    """Returns the offered and the shown bitrate of each completed run, as shares of its capacity limit."""
    figures = (record["figures"] for record in records)
    return [(offered / limit, shown / limit) for run in figures if (limit := run["capacity_limit_mbit_s"])
            if (offered := run["captured_mbit_s"]) is not None and (shown := run["shown_mbit_s"]) is not None]


def write_overload_plot(groups: Groups, path: Path) -> None:
    figure = create_figure(7)
    axes = figure.subplots()
    axes.plot([0, 1, 3.2], [0, 1, 1], color="gray", linestyle=":")
    for index, ((kind,), records) in enumerate(groups.items()):
        if not (points := list_shown_bitrates(records)):
            continue
        loads, shown_shares = zip(*points)
        peak = max(shown_shares)
        lowest = min(shown_shares[shown_shares.index(peak):])
        axes.plot(loads, shown_shares, f"C{index}o-", label=f"{kind}: at least {lowest / peak:.0%} of the peak")
    axes.set(xlim=(0, 3.2), ylim=(0, 1.05), xlabel="offered video / capacity limit",
             ylabel="shown video of both streams / capacity limit")
    axes.grid(alpha=0.3)
    axes.legend(fontsize=9, loc="lower right")
    figure.savefig(path, metadata={"Date": None, "Creator": None})


def write_goodput_plot(groups: Groups, path: Path) -> None:
    figure = create_figure(10)
    goodput_axes, live_axes = figure.subplots(ncols=2)
    goodput_axes.plot([0, 1, 4], [0, 1, 1], color="gray", linestyle=":")
    for index, ((design,), records) in enumerate(groups.items()):
        loads = [float(record["job"].rpartition("/")[2]) for record in records]
        curves = [(goodput_axes, "goodput_over_bound", design, f"C{index}o-"),
                  (live_axes, "live_ratio_p1", design, f"C{index}o-")]
        if design == "recovered blocks only":
            # Without a substream, the live ratio exceeds the viewable ratio only by what recovered blocks repair.
            curves.append((live_axes, "viewable_ratio_p1", "no remedy", "kx--"))
        for axes, field, label, style in curves:
            axes.plot(loads, [record["figures"][field] for record in records], style, label=label, zorder=10 - index)
    for axes, label in ((goodput_axes, "viewable video / capacity bound"), (live_axes, "live ratio, worst 1%")):
        axes.set(xlim=(0, 4.1), ylim=(0, 1.05), xlabel="offered video / capacity bound", ylabel=label)
        axes.grid(alpha=0.3)
    live_axes.legend(fontsize=9)
    figure.savefig(path, metadata={"Date": None, "Creator": None})


def write_page(records: list[Record], page: Path) -> None:
    for section, format_groups in (("scenarios", format_scenario_table), ("versions", format_version_table)):
        groups = group_records(records, section)
        text = f"{format_groups(groups)}\n\n{format_hardware(groups)}" if groups else "Not measured."
        replace_section(page, section, text)
    for section, write_plot in (("goodput", write_goodput_plot), ("overload", write_overload_plot)):
        if groups := group_records(records, section):
            write_plot(groups, page.with_name(f"{section}.svg"))
