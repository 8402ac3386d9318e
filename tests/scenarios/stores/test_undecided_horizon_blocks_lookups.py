"""Expected: a member with a full disk still returns recorded answers without a leader. Only a key
whose own write was in progress answers `outcome_unknown`.

Trigger: with retention and without load, one follower is down and the other's disk fills. The
undecided entry is then the horizon's advance, which is written once per second. With `--control`
there is no retention.
"""

import time

from support.api import create_uuid7, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.disk_faults import FaultyDisk
from support.processes import is_ready, wait_for_leader


def test_undecided_horizon_blocks_lookups():
    retention_options = [] if IS_CONTROL else ["--retention-s", 3600]
    with create_two_signer_cluster("--coordinators", 3, *retention_options) as cluster:
        members = cluster.find_processes("coordinator")
        disks = [FaultyDisk(cluster, member) for member in members]
        for disk in disks:
            disk.stop_process()
            disk.start_process()
        leader = wait_for_leader(members)
        session_ids = {"UUIDv7": create_uuid7(), "other ID": "payment"}
        require(
            all(
                "signature" in cluster.sign(session_id, "t", b"m")
                for session_id in session_ids.values()
            ),
            "no signature",
        )
        time.sleep(2)

        stopped, follower = (index for index in range(3) if index != leader)
        disks[stopped].stop_process()
        time.sleep(1)
        disks[follower].set_faults(write_errno=28)
        wait_until(lambda: not is_ready(members[follower]), 2)
        disks[follower].set_faults(write_errno=28, is_full=True)
        time.sleep(6)
        results = {
            kind: get_error_code(
                cluster.send_request("GET", f"/v1/sessions/{session_id}", coordinator=follower)
            )
            or "signature"
            for kind, session_id in session_ids.items()
        }
        check_promise(
            set(results.values()) == {"signature"},
            f"lookups of recorded sessions on the member with the full disk: {results}",
        )
