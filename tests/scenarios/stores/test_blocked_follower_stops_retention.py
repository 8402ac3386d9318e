"""Expected: a fault of one follower does not stop retention on the healthy majority without a
limit. replication.md pauses it while a member receives a snapshot, but this transfer makes no
progress.

Trigger: the syncs of one follower block for longer than `log_retention_s`. With `--control` that
follower is killed instead.
"""

import time

from support.api import create_uuid7, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import set_store_options
from support.disk_faults import FaultyDisk
from support.processes import (
    read_log_tail,
    read_metric,
    wait_for_leader,
)

TIMEOUT_S = 70


def test_blocked_follower_stops_retention():
    with create_two_signer_cluster("--coordinators", 3, "--retention-s", 2) as cluster:
        members = cluster.find_processes("coordinator")
        disks = [FaultyDisk(cluster, member) for member in members]
        for disk in disks:
            disk.stop_process()
            set_store_options(disk.process, log_retention_s=2)
            disk.start_process()
        leader = wait_for_leader(members)
        follower = disks[(leader + 1) % 3]
        if IS_CONTROL:
            follower.stop_process()
        else:
            follower.set_faults(sync_delay_ms=10**9)
        time.sleep(10)

        session_id = create_uuid7()
        require("signature" in cluster.sign(session_id, "t", b"m", leader), "no signature")
        start_time, start_horizon_s = (
            time.monotonic(),
            read_metric(members[leader], "nestsig_store_horizon_seconds"),
        )
        has_expired = wait_until(
            lambda: (
                get_error_code(
                    cluster.send_request("GET", f"/v1/sessions/{session_id}", coordinator=leader)
                )
                == "expired"
            ),
            TIMEOUT_S,
        )
        advance_s = read_metric(members[leader], "nestsig_store_horizon_seconds") - start_horizon_s
        print(read_log_tail(members[leader], 2))
        check_promise(
            has_expired,
            f"retention_s = 2; in {time.monotonic() - start_time:.0f} s the horizon advanced "
            f"by {advance_s:.0f} s; session expired: {has_expired}",
        )
