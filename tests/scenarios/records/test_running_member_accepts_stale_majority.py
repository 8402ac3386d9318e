"""Fault: one of three members is out of the quorum with a full disk, and keeps running. The two
others record a session, and then return from older snapshots. They refuse the store, but the member
that kept running does not check it again. It signs the confirmed ID for another message.

Expected: no coordinator serves a store that its witnesses contradict. With `--control` the third
member is restarted too.
"""

import shutil
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import copy_live_directory, get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import is_ready, read_metric, restart_with_log


def test_running_member_accepts_stale_majority():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        disk = FaultyDisk(cluster, members[0])
        disk.stop_process()
        disk.start_process()
        require(wait_until(lambda: all(map(is_ready, members)), 20), "the members are not ready")
        time.sleep(1)
        stores = list(map(get_store_directory, members[1:]))
        for store in stores:
            copy_live_directory(store, store.with_name("snapshot"))
        disk.set_faults(is_full=True)
        require(wait_until(lambda: not is_ready(members[0]), 5), "member 0 is ready on a full disk")
        require(
            wait_until(lambda: "signature" in cluster.sign("payment", "t", b"pay alice", 1), 5),
            "no signature",
        )
        time.sleep(2)
        for member, store in zip(members[1:], stores, strict=False):
            cluster.kill_process(member)
            shutil.rmtree(store)
            store.with_name("snapshot").rename(store)
        if IS_CONTROL:
            disk.stop_process()
            disk.start_process()
        disk.set_faults()
        for member in members[1:]:
            restart_with_log(cluster, member)
        is_signed_again = wait_until(
            lambda: "signature" in cluster.sign("payment", "t", b"pay bob"), 10
        )
        time.sleep(1.5)
        check_promise(
            not is_signed_again,
            "nestsig_store_refused is "
            f"{[int(read_metric(member, 'nestsig_store_refused')) for member in members]};"
            " the confirmed ID "
            f"{'got a second signature on member 0' if is_signed_again else 'is not signed again'}",
        )
