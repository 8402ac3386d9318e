"""Expected: `nestsig sign --json` that reaches no coordinator prints the error `overloaded` as
JSON, about 500 ms after its timeout at most.

docs/clients.md: a call that reached no coordinator "is `overloaded`", and "`--json` prints results
and API errors as JSON". The coordinator is first paused and then stopped. With `--control` it runs.
"""

import json
import os
import signal
import time

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig


def run_sign(cluster):
    started_at = time.monotonic()
    result = run_nestsig(
        "sign",
        "--cluster",
        cluster.cluster_file,
        "--tree",
        "t",
        "--message-text",
        "hello",
        "--timeout-ms",
        500,
        "--json",
    )
    answer = json.loads(result.stdout) if result.stdout.strip() else {}
    return "signed" if "signature" in answer else get_error_code(answer) or "no JSON", round(
        time.monotonic() - started_at, 1
    )


def test_cli_ignores_timeout_without_coordinator():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        results = {}
        for state, signal_number in (("paused", signal.SIGSTOP), ("stopped", signal.SIGKILL)):
            os.kill(coordinator["pid"], 0 if IS_CONTROL else signal_number)
            time.sleep(0.3)
            results[state] = run_sign(cluster)
    expected_codes = ("signed",) if IS_CONTROL else ("overloaded", "outcome_unknown")
    summary = "; ".join(
        f"{state} coordinator: {code} after {elapsed_s} s"
        for state, (code, elapsed_s) in results.items()
    )
    check_promise(
        all(code in expected_codes and elapsed_s < 2 for code, elapsed_s in results.values()),
        f"with --timeout-ms 500 --json, {summary}",
    )
