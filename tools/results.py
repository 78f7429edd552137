#!/usr/bin/python3
"""Measures the given sections, stores each run's figures in docs/results.jsonl, and rewrites docs/results.md.

Exits with 1 if a run did not complete. A missed target is a result, not an error.
It runs under Debian's own Python, for python3-matplotlib.
"""

import argparse
import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from measurement import ROOT, add_run_options, build_default_program, parse_file_path
from results_jobs import BASELINE_COMMITS, CURRENT_VERSION, SECTION_FIELDS, Job, Record, execute_job, list_jobs
from results_page import write_page

SECTIONS = [*SECTION_FIELDS, "peers"]


def parse_shard(text: str) -> slice:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if not match or int(match[1]) >= int(match[2]):
        raise argparse.ArgumentTypeError(f"must be I/N with 0 <= I < N, got {text}")
    return slice(int(match[1]), None, int(match[2]))


def parse_baseline(text: str) -> tuple[str, Path]:
    version, _, program = text.partition("=")
    if version not in BASELINE_COMMITS:
        raise argparse.ArgumentTypeError(f"VERSION must be one of {', '.join(BASELINE_COMMITS)}, got {version}")
    return version, parse_file_path(program)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sections", nargs="*", metavar="SECTION", default=SECTIONS,
                        help=f"any of {', '.join(SECTIONS)} (default: all)")
    parser.add_argument("--only", default="", metavar="REGEX", help="run only the jobs whose names match")
    parser.add_argument("--shard", type=parse_shard, metavar="I/N", help="run every Nth job from index I, zero-based")
    parser.add_argument("--list", action="store_true", help="print the selected jobs' names, and run nothing")
    destination = parser.add_mutually_exclusive_group()
    destination.add_argument("--save", type=Path, metavar="FILE", help="store the records in FILE; leave the page")
    destination.add_argument("--merge", type=parse_file_path, nargs="*", metavar="FILE",
                             help="run nothing; store the records of each FILE, and rewrite the page")
    parser.add_argument("--baseline", type=parse_baseline, action="append", default=[], metavar="VERSION=PROGRAM",
                        help="an earlier version's ridgeline program (default: build it from its commit); repeatable")
    parser.add_argument("--page", type=parse_file_path, default=ROOT / "docs" / "results.md", metavar="FILE",
                        help="the page to rewrite; its records and plots are beside it (default: docs/results.md)")
    add_run_options(parser, "results", default_job_count=1)
    options = parser.parse_args()
    for section in set(options.sections) - set(SECTIONS):
        parser.error(f"SECTION must be one of {', '.join(SECTIONS)}, got {section}")
    try:
        re.compile(options.only)
    except re.error as error:
        parser.error(f"--only: {error}")
    return options


def read_records(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def store_records(new_records: list[Record], path: Path) -> None:
    """Replaces earlier records of the same jobs, and deletes those of jobs that no longer exist."""
    records = {record["job"]: record for record in read_records(path) + new_records}
    path.write_text("".join(json.dumps(records[job.name], separators=(",", ":")) + "\n"
                            for job in list_jobs() if job.name in records))


def build_program(version: str, options: argparse.Namespace) -> Path:
    if version == CURRENT_VERSION:
        build_default_program(options)
        return Path(options.program)
    directory: Path = options.output.resolve() / version
    directory.mkdir(parents=True, exist_ok=True)
    sources = subprocess.check_output(["git", "archive", BASELINE_COMMITS[version]], cwd=ROOT)
    subprocess.run(["tar", "--extract"], input=sources, cwd=directory, check=True)
    subprocess.run([directory / "run", "--help"], stdout=subprocess.DEVNULL, check=True)
    return directory / "build" / "bin" / "ridgeline"


def execute_jobs(jobs: list[Job], data_path: Path, options: argparse.Namespace) -> bool:
    """Stores each record as its run ends. Returns whether every run completed."""
    programs = dict(options.baseline)
    for version in {job.version for job in jobs} - set(programs):
        programs[version] = build_program(version, options)
    is_completed = True
    # A run in real time needs the whole host.
    for runtime, worker_count in (("simulate", options.jobs), ("up", 1)):
        executor = ThreadPoolExecutor(worker_count)
        try:
            for future in as_completed(executor.submit(execute_job, job, programs[job.version], options)
                                       for job in jobs if job.runtime == runtime):
                store_records([future.result()], data_path)
                is_completed &= future.result()["figures"]["violations"] is not None
        finally:
            executor.shutdown(cancel_futures=True)
    return is_completed


def main() -> int:
    options = parse_options()
    data_path = options.save or options.page.with_suffix(".jsonl")
    jobs = [job for job in list_jobs() if job.get_section() in options.sections and re.search(options.only, job.name)]
    if not jobs and options.sections != ["peers"]:
        sys.exit(f"--only {options.only} matches no job")
    jobs = jobs[options.shard or slice(None)]
    if options.list:
        print("\n".join(job.name for job in jobs))
        return 0

    is_completed = True
    if options.merge is not None:
        store_records([record for path in options.merge for record in read_records(path)], data_path)
    else:
        is_completed = execute_jobs(jobs, data_path, options)
        if "peers" in options.sections and not (options.only or options.shard or options.save):
            command = [ROOT / "bench" / "peers" / "compare.py", "--page", options.page]
            is_completed &= subprocess.run(command).returncode == 0
    if not options.save:
        write_page(read_records(data_path), options.page)
    return 0 if is_completed else 1


if __name__ == "__main__":
    sys.exit(main())
