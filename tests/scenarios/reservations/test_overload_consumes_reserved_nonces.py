"""An overload must reject or delay sessions with reserved nonces, and not record `nonce_lost`
against a healthy node.

The groups, signers and witnesses of the 30-leaf tree share one core, and get 4,000 sessions per
second with the default timeout. No process stops and no link closes. With `--control`, the rate is
50 per second.
"""

import os
import subprocess
import time

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import count_culprits, count_outcomes, finish_bench, start_bench
from support.cluster import Cluster
from support.commands import REPOSITORY

pytestmark = pytest.mark.under_load

RATE = 50 if IS_CONTROL else 4000
# On a slow core, RATE can exceed its capacity so far that no session is signed.
FALLBACK_RATES = (1200, 400, 120)


def run_load(cluster, rate):
    options = ["--counterparty", "--reservations", rate * 5 // 2]
    return finish_bench(start_bench(cluster, "large", rate, 6, *options))


def run_load_after_backlog(cluster, rate):
    """While an earlier run's attempts drain, `bench` fails to reserve and starts no session."""
    deadline = time.monotonic() + 60
    while not (history := run_load(cluster, rate)):
        require(time.monotonic() < deadline, "expected the backlog to drain within 60 s")
    return history


def test_overload_consumes_reserved_nonces():
    with Cluster(REPOSITORY / "topologies/large.toml", "--allow-counterparty") as cluster:
        cluster.wait_until_signing("large")
        for process in cluster.info["processes"]:
            if process["role"] != "coordinator":
                subprocess.run(
                    ["taskset", "-apc", str(max(os.sched_getaffinity(0))), str(process["pid"])],
                    capture_output=True,
                    check=True,
                )
        history = []
        for _ in range(3):
            history += run_load(cluster, RATE)
            if "nonce_lost" in count_outcomes(history):
                break
        for rate in FALLBACK_RATES:
            if "signed" not in count_outcomes(history):
                run = run_load_after_backlog(cluster, rate)
                is_overloaded = count_outcomes(run).keys() & {"overloaded", "outcome_unknown"}
                require(is_overloaded, f"{rate}/s is no overload: {count_outcomes(run)}")
                history += run
        outcomes = count_outcomes(history)
        require("signed" in outcomes, f"no session was signed: {outcomes}")
        check_promise(
            "nonce_lost" not in outcomes,
            f"at {RATE}/s: {outcomes['signed']} signed, {outcomes.get('nonce_lost', 0)} "
            f"nonce_lost; recorded culprits {count_culprits(history)}",
        )
