"""Expected: a confirmed session never answers `not_found` while only one of three members has lost
data.

Trigger: one follower's disk is full. The other keeps its current `raft-log/`, but its records
return from an older snapshot, as when the two are on separate volumes. It reports the gap and
stops, yet the two still form a quorum for reads, although the leader runs and has the record. With
`--control` its `raft-log/` returns from the snapshot too.
"""

import collections
import shutil
import time

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory, set_store_options
from support.disk_faults import FaultyDisk
from support.processes import is_ready, read_log_tail, wait_for_leader


def test_quorum_read_misses_log_gap():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        disks = [FaultyDisk(cluster, member) for member in members]
        for disk in disks:
            disk.stop_process()
            set_store_options(disk.process, log_retention_s=1)
            disk.start_process()
        leader = wait_for_leader(members)
        full, restored = (index for index in range(3) if index != leader)
        store = get_store_directory(members[restored])
        disks[restored].stop_process()
        snapshot = shutil.copytree(store, store.with_name("snapshot"))
        disks[restored].start_process()
        require(wait_until(lambda: all(map(is_ready, members)), 20), "the member did not rejoin")
        time.sleep(1)

        disks[full].set_faults(write_errno=28, is_full=True)
        require(
            wait_until(lambda: not is_ready(members[full]), 10),
            "the member is ready on a full disk",
        )
        require("signature" in cluster.sign("payment", "t", b"pay alice", leader), "no signature")
        time.sleep(3)
        disks[restored].stop_process()
        if not IS_CONTROL:
            shutil.rmtree(snapshot / "raft-log")
            (store / "raft-log").rename(snapshot / "raft-log")
        shutil.rmtree(store)
        snapshot.rename(store)
        disks[restored].start_process()

        counts, deadline = collections.Counter(), time.monotonic() + 10
        while time.monotonic() < deadline:
            counts[
                get_error_code(
                    cluster.send_request("GET", "/v1/sessions/payment", coordinator=full)
                )
                or "signature"
            ] += 1
            time.sleep(0.02)
        print(read_log_tail(members[restored], 2))
        check_promise(
            counts["not_found"] == 0,
            f"lookups of the confirmed ID on the member with the full disk: {dict(counts)}",
        )
