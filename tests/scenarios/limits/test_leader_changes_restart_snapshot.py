"""Expected: a member with an emptied directory catches up, although the leader changes more often
than one transfer of the store takes.

A link of limited bandwidth stands in for a large store, so that a transfer takes about 18 s. The
leader pauses for 1 s every 10 s, and each new leader sends its snapshot from the first key again.
`--control` omits the pauses.
"""

import os
import signal
import time
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.bench import start_bench
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import find_leader_index, is_ready, restart_with_log
from support.raft_snapshots import limit_bandwidth, prepare_emptied_member

PAUSE_INTERVAL_S, TIMEOUT_S = 10, 75


@known_issue
@pytest.mark.under_load
def test_leader_changes_restart_snapshot():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        emptied = prepare_emptied_member(cluster, 120_000, log_retention_s=10)
        limit_bandwidth(emptied, 16)
        start_bench(cluster, "t", 50, TIMEOUT_S + 15)
        log_path = Path(emptied["data_dir"]) / "process.log"
        log_path.write_text("")
        restart_with_log(cluster, emptied)
        started_at = time.monotonic()
        while time.monotonic() < started_at + TIMEOUT_S:
            if wait_until(lambda: is_ready(emptied), PAUSE_INTERVAL_S - 1):
                break
            if not IS_CONTROL and (leader_index := find_leader_index(members)) is not None:
                os.kill(members[leader_index]["pid"], signal.SIGSTOP)
                time.sleep(1)
                os.kill(members[leader_index]["pid"], signal.SIGCONT)
        duration_s = time.monotonic() - started_at
        snapshot_count = log_path.read_text().count("receiving a snapshot")
        print(f"ready={is_ready(emptied)} after {duration_s:.0f} s and {snapshot_count} snapshots")
        require(snapshot_count > 0, "the emptied member needed no snapshot")
        check_promise(
            is_ready(emptied),
            f"the emptied member is not ready after {duration_s:.0f} s and "
            f"{snapshot_count} started snapshots",
        )
