"""Runs one script, and succeeds only if the script reports its bug's symptom."""

import os
import subprocess
import sys

EXIT_CORRECT, EXIT_BUG = 0, 1

environment = os.environ | {"PATH": f"/usr/bin:/usr/sbin:{os.environ['PATH']}", "PYTHONDONTWRITEBYTECODE": "1"}
result = subprocess.run([sys.executable, sys.argv[1]], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True,
                        env=environment)
print(result.stdout, end="")
if result.returncode == EXIT_CORRECT:
    sys.exit("The bug no longer shows. Replace this script with a regression test, and update the README.")
# A failed import exits with 1 too, but prints no verdict.
if result.returncode != EXIT_BUG or not result.stdout.strip():
    sys.exit(f"The set-up failed with exit status {result.returncode}.")
