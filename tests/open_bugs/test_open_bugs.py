"""Runs the script of each open bug as an expected failure, and each `fixed_*.py` as a regression test.

`.ci/run run_open_bugs` installs what it needs.
"""

import os
import subprocess
import sys
import warnings
from pathlib import Path

import pytest
from harness import BROKEN, HOLDS, VERDICT_PREFIXES

DIRECTORY = Path(__file__).resolve().parent
SCRIPT_PATHS = sorted([*DIRECTORY.glob("bug_*.py"), *DIRECTORY.glob("fixed_*.py")])
CORES_PER_SCRIPT, SCRIPT_TIMEOUT_S, MAX_ATTEMPT_COUNT = 4, 240, 3
# The verdicts of the other scripts depend on timing, so they may pass.
DETERMINISTIC_BUGS = {"306"}


class BrokenPromiseError(Exception):
    """The script has completed, and has shown its bug."""


def create_parameter(script_path):
    state, bug_number, *_ = script_path.name.split("_")
    is_strict = bug_number in DETERMINISTIC_BUGS
    mark = pytest.mark.xfail(raises=BrokenPromiseError, strict=is_strict, reason=f"bug {bug_number}")
    return pytest.param(script_path, id=script_path.stem, marks=[] if state == "fixed" else [mark])


def select_cores():
    """Each worker of pytest-xdist has its own."""
    cores = sorted(os.sched_getaffinity(0))
    first_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")) * CORES_PER_SCRIPT
    return ",".join(map(str, cores[first_index : first_index + CORES_PER_SCRIPT]))


def execute_script(script_path):
    """Returns `HOLDS`, `BROKEN` or None, and the output. Python and `unshare` also exit with 1 after an error."""
    command = ["timeout", "--signal=KILL", str(SCRIPT_TIMEOUT_S), "taskset", "--cpu-list", select_cores()]
    command += [sys.executable, "-B", script_path, os.environ["ORDERCAST_EXECUTABLE"]]
    environment = {**os.environ, "PYTHONPATH": str(DIRECTORY.parents[1] / "clients/python/src")}
    result = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    has_verdict = result.returncode in (HOLDS, BROKEN) and result.stdout.startswith(VERDICT_PREFIXES[result.returncode])
    output = f"{result.stdout}{result.stderr}exit status {result.returncode}"
    return result.returncode if has_verdict else None, output


@pytest.mark.parametrize("script_path", [create_parameter(path) for path in SCRIPT_PATHS])
def test_promise_holds(script_path):
    """A stall of the machine can fail a set-up, so an attempt without a verdict is repeated. A verdict is final."""
    for _ in range(MAX_ATTEMPT_COUNT):
        verdict, output = execute_script(script_path)
        if verdict == BROKEN:
            raise BrokenPromiseError(output)
        if verdict == HOLDS:
            return
        warnings.warn(f"{script_path.name} gave no verdict: {output}", stacklevel=1)
    pytest.fail(f"{script_path.name} gave no verdict in {MAX_ATTEMPT_COUNT} attempts: {output}")
