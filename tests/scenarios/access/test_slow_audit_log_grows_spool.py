"""Fault: under steady load, an audit log whose syncs take 700 ms accepts every line, and the
coordinator stays ready. Then it crashes.

Expected: each signed session has its line, and a crash duplicates at most the last seconds' lines.
With `--control`, syncs take 300 ms.
"""

import contextlib
import json
import time
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import count_outcomes, finish_bench, start_bench
from support.cluster import create_two_signer_cluster
from support.config import append_text, get_config_path
from support.disk_faults import FaultyDisk
from support.processes import is_ready

pytestmark = pytest.mark.under_load

RATE, DURATION_S = 1000, 25


def find_logged_sessions(lines):
    """Return the session IDs with the outcome `ok`. A crash can leave an incomplete line."""
    entries = []
    for line in lines:
        with contextlib.suppress(json.JSONDecodeError):
            entries.append(json.loads(line))
    return {entry.get("session_id") for entry in entries if entry["outcome"] == "ok"}


def test_slow_audit_log_grows_spool():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        directory = Path(coordinator["data_dir"]).resolve()
        (directory / "audit").mkdir()
        append_text(get_config_path(coordinator), '\n[audit_log]\nfile = "audit/audit.jsonl"\n')
        disk = FaultyDisk(cluster, coordinator)
        disk.start_process(FAULT_STORE_DIRECTORY=str(directory / "audit"))
        cluster.wait_until_signing("t")
        disk.set_faults(sync_delay_ms=300 if IS_CONTROL else 700)
        bench = start_bench(cluster, "t", RATE, DURATION_S)
        time.sleep(DURATION_S - 1)
        require(is_ready(coordinator), "the coordinator is not ready")
        disk.stop_process()
        disk.set_faults()
        disk.start_process(FAULT_STORE_DIRECTORY=str(directory / "audit"))
        history = finish_bench(bench)
        cluster.wait_until_signing("t")
        lines = (directory / "audit/audit.jsonl").read_text().splitlines()
        duplicate_count = len(lines) - len(set(lines))
    outcomes = count_outcomes(history)
    signed_ids = {entry["session_id"] for entry in history if entry.get("signature")}
    require(len(signed_ids) > RATE, f"too few sessions were signed: {outcomes}")
    unlogged_ids = signed_ids - find_logged_sessions(lines)
    check_promise(not unlogged_ids, f"{len(unlogged_ids)} sessions have no line, of {outcomes}")
    check_promise(
        duplicate_count < 3 * RATE,
        f"{duplicate_count} of {len(lines)} lines are duplicates; sessions: {outcomes}",
    )
