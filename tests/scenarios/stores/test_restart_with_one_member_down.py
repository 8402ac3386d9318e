"""Fault: one of three members is down, and a second has one failed sync, without any restart.
Nothing is signed until the third returns.

Expected: a majority that runs with current disks signs. With `--control` the second member has no
fault.
"""

import errno

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.disk_faults import FaultyDisk
from support.processes import is_ready, restart_with_log


def test_restart_with_one_member_down():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        disk = FaultyDisk(cluster, members[1])
        disk.stop_process()
        disk.start_process()
        require(wait_until(lambda: all(map(is_ready, members)), 20), "the members are not ready")
        cluster.kill_process(members[2])
        cluster.wait_until_signing("t")
        if not IS_CONTROL:
            disk.set_faults(sync_errno=errno.EIO)
            cluster.sign("during-the-failure", "t", b"m", timeout_ms=300)
            disk.set_faults()
        has_signed = can_sign(cluster, 20)
        restart_with_log(cluster, members[2])
        check_promise(
            has_signed,
            "with two of three members running: "
            f"{'signed' if has_signed else 'no signature within 20 s'};"
            f" with all three: {'signed' if can_sign(cluster, 10) else 'no signature'}",
        )
