"""What the measurement commands share: running scenarios, reading reports, and writing results into docs/."""

import argparse
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent


@dataclass(frozen=True)
class Run:
    scenario: Path
    # Unique among the runs of one command. It names the output directory.
    name: str
    # Further arguments of `ridgeline simulate` or `ridgeline up`.
    arguments: Sequence[str] = ()
    runtime: str = "simulate"
    # Replaces the --program option.
    program: Path | None = None
    # Confines the run to this many cores.
    core_count: int | None = None


@dataclass(frozen=True)
class Result:
    run: Run
    directory: Path
    # Empty if the run failed.
    report: dict[str, Any]
    is_check_passed: bool

    def get_figure(self, field: str) -> float | None:
        """Returns the number at the dotted path `field`, or None. `violations` and `cpu_cores` are sums."""
        value: Any = self.report
        for key in field.split("."):
            value = value.get(key) if isinstance(value, dict) else None
        if field in ("violations", "cpu_cores") and isinstance(value, dict):
            value = sum(value.values())
        return float(value) if isinstance(value, (int, float)) else None

    def require_completion(self) -> None:
        if not self.report:
            sys.exit(f"run {self.run.name} failed; see {self.directory / 'output.log'}")

    def read_events(self, file_pattern: str, name: str) -> list[dict[str, Any]]:
        """Returns the `name` events of the history files that match `file_pattern`. Requires a kept history."""
        return [event for path in sorted((self.directory / "history").glob(file_pattern))
                for event in map(json.loads, path.read_text().splitlines()) if event["event"] == name]

    def read_measured_blocks(self) -> list[dict[str, Any]]:
        """Returns the `captured` events of the measured interval."""
        interval = self.read_events("testbed*", "interval")[0]
        return [block for block in self.read_events("camera-*", "captured")
                if interval["start_us"] <= block["capture_us"] < interval["end_us"]]

    def delete_history(self) -> None:
        shutil.rmtree(self.directory / "history", ignore_errors=True)


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"must be an integer of at least 1, got {text}")
    return int(text)


def parse_file_path(text: str) -> Path:
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"{text} does not exist")
    return Path(text).resolve()


def parse_scenario_path(text: str) -> Path:
    return parse_file_path(text if text.endswith(".toml") else str(ROOT / "scenarios" / f"{text}.toml"))


def add_run_options(parser: argparse.ArgumentParser, output_name: str, default_job_count: int | None) -> None:
    """Adds the options that execute_run() reads, and --jobs unless `default_job_count` is None."""
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="override a scenario key; repeatable")
    if default_job_count is not None:
        parser.add_argument("--jobs", type=parse_positive_integer, default=default_job_count, metavar="COUNT",
                            help="simultaneous runs (default: %(default)s)")
    parser.add_argument("--output", type=Path, default=ROOT / "out" / output_name, metavar="DIR",
                        help=f"keeps each run's report and log (default: out/{output_name})")
    parser.add_argument("--program", type=parse_file_path,
                        help="the ridgeline program to run (default: build it with ./run)")


def build_default_program(options: argparse.Namespace) -> None:
    """Sets `options.program` unless the user did."""
    if options.program is None:
        if subprocess.run([ROOT / "run", "--version"], stdout=subprocess.DEVNULL).returncode != 0:
            sys.exit(1)
        options.program = ROOT / "build" / "bin" / "ridgeline"


def format_overrides(overrides: Iterable[str]) -> list[str]:
    return [argument for override in overrides for argument in ("--set", override)]


def execute_run(run: Run, options: argparse.Namespace, keeps_history: bool = False) -> Result:
    """Leaves report.json and the commands' output in a directory of `options.output`."""
    directory = options.output / run.name
    directory.mkdir(parents=True, exist_ok=True)
    start_time = time.monotonic()
    log_path = directory / "output.log"
    with log_path.open("w") as log:
        def run_program(*arguments: str | Path) -> bool:
            command = [run.program or options.program, *arguments]
            if run.core_count:
                cores = sorted(os.sched_getaffinity(0))[:run.core_count]
                command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
            return subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log).returncode == 0

        is_completed = run_program(run.runtime, run.scenario, "--output", directory, *run.arguments,
                                   *format_overrides(options.set))
        is_check_passed = is_completed and run_program("check", directory)
    status = "check passed" if is_check_passed else f"{'check' if is_completed else 'run'} FAILED, see {log_path}"
    print(f"{run.name}: {time.monotonic() - start_time:.0f} s, {status}", file=sys.stderr)
    report = json.loads((directory / "report.json").read_text()) if is_completed else {}
    result = Result(run, directory, report, is_check_passed)
    if not keeps_history:
        result.delete_history()
    return result


def execute_runs(runs: Sequence[Run], options: argparse.Namespace, keeps_history: bool = False) -> list[Result]:
    with ThreadPoolExecutor(options.jobs) as executor:
        return list(executor.map(lambda run: execute_run(run, options, keeps_history), runs))


def count_cores() -> int:
    return len(os.sched_getaffinity(0))


def describe_hardware() -> str:
    model = re.search(r"^model name\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    memory_gib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    return f"{model[1] if model else os.uname().machine}, {count_cores()} cores, {memory_gib:.0f} GiB"


def describe_command() -> str:
    """Omits the options that do not affect a figure."""
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    for option in ("--jobs", "--output", "--page", "--plot", "--program"):
        parser.add_argument(option)
    return shlex.join([os.path.relpath(sys.argv[0], ROOT), *parser.parse_known_args()[1]])


def format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows])


def replace_section(page: Path, name: str, text: str) -> None:
    """Prints `text`, and puts it between the lines `<!-- begin NAME -->` and `<!-- end NAME -->` of `page`."""
    print(text, end="\n\n")
    begin_marker, end_marker = f"<!-- begin {name} -->\n", f"<!-- end {name} -->"
    prefix, _, remainder = page.read_text().partition(begin_marker)
    _, found_marker, suffix = remainder.partition(end_marker)
    if not found_marker:
        sys.exit(f"{page} has no section between {begin_marker.strip()} and {end_marker}")
    page.write_text(f"{prefix}{begin_marker}\n{text}\n\n{end_marker}{suffix}")
