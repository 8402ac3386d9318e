"""Expected: a signature that the witnesses lack is withheld, or copies without it are refused.

The signature is the last entry that the members' logs accept before all disks are full. The
client repeats its call on the followers, and older copies then replace all directories. A record
that the leader has confirmed stays available. With `--control`, the disks have space.
"""

import errno
import shutil
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread, wait_until
from support.config import get_store_directory, set_store_options
from support.disk_faults import FaultyDisk
from support.processes import is_ready, wait_for_leader

# Selects the write-ahead logs of the Raft log's database.
LOG_FILTER = "raft-log/0"


def test_full_replicated_store_returns_unwitnessed_record() -> None:
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        disks = [FaultyDisk(cluster, member) for member in members]
        stores = [get_store_directory(member) for member in members]
        for disk, member in zip(disks, members, strict=True):
            disk.stop_process()
            # A vote whose sync is held would keep the signature out of that member's log.
            set_store_options(member, election_timeout_ms=2000)
        for disk in disks:
            disk.start_process()
        require(wait_until(lambda: all(map(is_ready, members)), 20), "a member is not ready")
        leader = wait_for_leader(members)
        followers = [index for index in range(3) if index != leader]

        def is_signed(session_id, message, index=leader):
            return "signature" in cluster.sign(session_id, "t", message, index)

        def is_confirmed(index):
            return is_signed("payment", b"pay alice", index)

        def read_log(store):
            return b"".join(path.read_bytes() for path in sorted(store.glob("raft-log/*.log")))

        def is_idle():
            contents = [read_log(store) for store in stores]
            time.sleep(1)
            return [read_log(store) for store in stores] == contents

        require(wait_until(is_idle, 10), "the store is not idle")
        require(wait_until(lambda: is_signed("latest", b"m"), 10), "no signature")
        require(wait_until(is_idle, 10), "the store is not idle")
        for store in stores:
            shutil.copytree(store, store.with_name("old-copy"))

        # No sync of the write ends before the logs reject further entries.
        for disk in disks:
            disk.set_faults(sync_delay_ms=600_000, path_filter=LOG_FILTER)
        start_thread(is_confirmed, leader)
        require(
            wait_until(lambda: all(b"payment" in read_log(store) for store in stores), 10),
            "the write is not in every log",
        )
        write_errno = 0 if IS_CONTROL else errno.ENOSPC
        for disk in disks:
            disk.set_faults(write_errno=write_errno, path_filter=LOG_FILTER)
        if not IS_CONTROL:
            # A member notices the fault at its next write.
            start_thread(is_signed, "rejected", b"m")
            require(wait_until(lambda: not any(map(is_ready, members)), 15), "a member is ready")
            for disk in disks:
                disk.set_faults(write_errno=write_errno, is_full=True)
        for index in followers:
            is_available = wait_until(lambda index=index: is_signed("latest", b"m", index), 15)
            check_promise(is_available, "a confirmed record is withheld")
        was_confirmed = wait_until(lambda: any(map(is_confirmed, followers)), 3)

        for disk, store in zip(disks, stores, strict=True):
            disk.stop_process()
            disk.set_faults()
            shutil.rmtree(store)
            store.with_name("old-copy").rename(store)
        for disk in disks:
            disk.start_process()
        check_promise(
            not (was_confirmed and wait_until(lambda: is_signed("payment", b"pay bob"), 10)),
            "the older copies contradict the confirmed answer",
        )
