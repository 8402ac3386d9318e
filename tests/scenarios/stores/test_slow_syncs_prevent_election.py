"""Fault: every member's syncs take 200 ms, and sessions are signed in time. Then the leader is
killed. The two others never elect a successor, because each election times out before both votes
are synced.

Expected: three members tolerate one failure, and replication.md gives "Slow syncs" no effect. A
leader is elected, however late, and sessions are signed again. Argument `one-slow` delays only one
follower's syncs, by 600 ms. Argument `restart` starts the killed member again at once. With
`--control` the syncs take 20 ms.
"""

import secrets
import time

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.disk_faults import FaultyDisk
from support.processes import wait_for_leader


@pytest.mark.parametrize("variant", ["default", "one-slow", "restart"])
def test_slow_syncs_prevent_election(variant):
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        disks = [FaultyDisk(cluster, member) for member in members]
        for disk in disks:
            disk.stop_process()
            disk.start_process()
        leader = wait_for_leader(members)
        followers = [index for index in range(3) if index != leader]
        delay_ms = 20 if IS_CONTROL else 600 if variant == "one-slow" else 200
        for index in followers[:1] if variant == "one-slow" else range(3):
            disks[index].set_faults(sync_delay_ms=delay_ms)

        def can_follower_sign(timeout_ms=4000):
            return "signature" in cluster.sign(
                secrets.token_hex(16), "t", b"m", followers[1], timeout_ms=timeout_ms
            )

        require(
            all(can_follower_sign(2000) for _ in range(5)),
            "sessions are not signed before the fault",
        )
        disks[leader].stop_process()
        if variant == "restart":
            disks[leader].start_process()
        start_time = time.monotonic()
        has_signed = wait_until(can_follower_sign, 45)
        elapsed_s = time.monotonic() - start_time
        print(
            run_command("store", "members", "--config", get_config_path(members[followers[1]]))[1]
        )
        check_promise(
            has_signed,
            f"with syncs of {delay_ms} ms: "
            f"{'signed' if has_signed else 'no signature in the'} {elapsed_s:.1f} s after "
            "the leader was killed",
        )
