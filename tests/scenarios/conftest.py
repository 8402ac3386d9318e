"""Runs each scenario on four cores, in new PID, network and mount namespaces.

No process, port or mount outlives its scenario, and no signal can reach a process outside it.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import run_scenario
from support.assertions import PromiseViolationError

CORES_PER_SCENARIO = 4
# A scenario without load uses a quarter of one core, on average.
IDLE_SCENARIOS_PER_CORE_SET = 5
TIMEOUT_S = 300
# Some bugs depend on timing, so a known issue counts as fixed only if this many runs pass.
KNOWN_ISSUE_RUN_COUNT = 5
# The shell stays the namespace's first process, which reaps orphans.
NAMESPACE_COMMAND = [
    *("unshare", "--pid", "--net", "--mount-proc", "--kill-child"),
    *("bash", "-c", 'ip link set lo up && "$@"; exit', "bash"),
]


def count_core_sets() -> int:
    return max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCENARIO)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--control", action="store_true", help="omit each trigger; all must pass")


def pytest_configure(config: pytest.Config) -> None:
    config.option.runxfail |= config.getoption("control")
    if worker := os.environ.get("PYTEST_XDIST_WORKER"):
        first_index = int(worker.removeprefix("gw")) % count_core_sets() * CORES_PER_SCENARIO
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[first_index:][:CORES_PER_SCENARIO])


def pytest_xdist_auto_num_workers(config: pytest.Config) -> int:
    has_spare_cores = len(os.sched_getaffinity(0)) >= CORES_PER_SCENARIO
    shares_cores = has_spare_cores and config.option.markexpr == "not under_load"
    return count_core_sets() * (IDLE_SCENARIOS_PER_CORE_SET if shares_cores else 1)


def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> bool:
    is_open = pyfuncitem.get_closest_marker("xfail") and not pyfuncitem.config.getoption("control")
    for _ in range(KNOWN_ISSUE_RUN_COUNT if is_open else 1):
        run_in_namespaces(pyfuncitem)
    return True


def run_in_namespaces(pyfuncitem: pytest.Function) -> None:
    parameters = pyfuncitem.callspec.params if hasattr(pyfuncitem, "callspec") else {}
    arguments = [pyfuncitem.path, pyfuncitem.originalname, json.dumps(parameters)]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        # PostgreSQL runs as another user.
        Path(directory).chmod(0o755)
        environment = os.environ | {"TMPDIR": directory}
        if pyfuncitem.config.getoption("control"):
            environment["NESTSIG_SCENARIO_CONTROL"] = "1"
        result = subprocess.run(
            [*NAMESPACE_COMMAND, sys.executable, "-u", run_scenario.__file__, *arguments],
            env=environment,
            stderr=subprocess.PIPE,
            text=True,
            errors="replace",
            timeout=TIMEOUT_S,
        )
    if result.returncode == run_scenario.VIOLATION_STATUS:
        raise PromiseViolationError(result.stderr)
    if result.returncode:
        pytest.fail(f"exit status {result.returncode}\n{result.stderr}", pytrace=False)
