"""Runs tools/measure.py against a mock of the ridgeline program."""

import json
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

MEASURE = Path(__file__).resolve().parents[2] / "tools" / "measure.py"
# Writes the report that reports.json holds for the seed, and fails if there is none.
MOCK_PROGRAM = """
import json, sys
from pathlib import Path

if sys.argv[1] == "check":
    sys.exit(json.loads(Path(sys.argv[2], "report.json").read_text()).get("check_status", 0))
options = dict(zip(sys.argv[3::2], sys.argv[4::2]))
output = Path(options["--output"])
(output / "history").mkdir()
report = json.loads(Path(__file__).with_name("reports.json").read_text())[options.get("--seed", "own")]
(output / "report.json").write_text(json.dumps({**report, "arguments": sys.argv[1:]}))
"""


def make_report(**fields):
    return {"recovery_ms": 1000, "viewable_ratio": 1, "watched_viewable_ratio": 1, "live_ratio_p1": 1,
            "longest_freeze_ms": 0, "violations": {"late": 0, "corrupt": 0}, "frame_drops": {"kernel": 0}, **fields}


class MeasureTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_measure(self, second_report, *arguments):
        """Runs overload_recovery, whose target is recovery_ms <= 4000, on its own seed and on seed 7."""
        reports = {"own": make_report(), **({"7": second_report} if second_report else {})}
        (self.directory / "reports.json").write_text(json.dumps(reports))
        program = self.directory / "ridgeline"
        program.write_text(f"#!{sys.executable}{MOCK_PROGRAM}")
        program.chmod(0o755)
        return subprocess.run([sys.executable, MEASURE, "overload_recovery", "--seed", "7", "--jobs", "2", "--program",
                               program, "--output", self.directory, *arguments], capture_output=True, text=True)

    def assert_miss(self, process, expected_text):
        self.assertEqual(process.returncode, 1)
        self.assertIn(f"{expected_text} | **missed in 1 of 2** |", process.stdout)

    def test_prints_range_and_keeps_only_report_and_log(self):
        process = self.run_measure(make_report(recovery_ms=4000), "--set", "radio.rate_mbit_s=40")
        self.assertEqual(process.returncode, 0)
        self.assertIn("| overload_recovery | `recovery_ms` | ≤ 4000 | 1000 to 4000 | met |", process.stdout)
        output = self.directory / "overload_recovery-7"
        self.assertCountEqual([path.name for path in output.iterdir()], ["report.json", "output.log"])
        self.assertIn("radio.rate_mbit_s=40", json.loads((output / "report.json").read_text())["arguments"])

    def test_reports_missed_target(self):
        self.assert_miss(self.run_measure(make_report(recovery_ms=4001)), "1000 to 4001")

    def test_counts_undefined_figure_as_miss(self):
        self.assert_miss(self.run_measure(make_report(recovery_ms=None)), "1000; undefined in 1")

    def test_reports_violations(self):
        self.assert_miss(self.run_measure(make_report(violations={"late": 2, "corrupt": 1})), "0 to 3")

    def test_reports_failed_check(self):
        self.assert_miss(self.run_measure(make_report(check_status=1)), "1 of 2 passed")

    def test_reports_failed_run(self):
        self.assert_miss(self.run_measure(None), "1 of 2 passed")

    def test_reports_kernel_drops_in_up(self):
        self.assert_miss(self.run_measure(make_report(frame_drops={"kernel": 5}), "--runtime", "up"), "0 to 5")
