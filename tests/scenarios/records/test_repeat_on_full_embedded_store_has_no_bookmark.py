"""Expected: a record that no bookmark covers is withheld, or a copy without it is refused.

A record is the last write to an embedded store. The coordinator restarts on a full disk, and the
client repeats its call. An older copy then replaces the store. With `--control`, the disk has space.
"""

import errno
import shutil

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.disk_faults import FaultyDisk


@known_issue
def test_repeat_on_full_embedded_store_has_no_bookmark() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk, store = FaultyDisk(cluster, coordinator), get_store_directory(coordinator)
        disk.stop_process()
        disk.start_process()
        cluster.wait_until_signing("t")

        def is_signed(message):
            return "signature" in cluster.sign("payment", "t", message)

        def is_logged():
            is_signed(b"pay alice")
            return any(b"payment" in path.read_bytes() for path in store.glob("*.log"))

        # The record's sync never ends, so no position follows it.
        disk.set_faults(sync_delay_ms=600_000, path_filter=".log")
        shutil.copytree(store, store.with_name("old-copy"))
        require(wait_until(is_logged, 10), "the record is not written")
        disk.stop_process()
        disk.set_faults(write_errno=0 if IS_CONTROL else errno.ENOSPC, is_full=not IS_CONTROL)
        disk.start_process()
        is_returned = wait_until(lambda: is_signed(b"pay alice"), 10)

        disk.stop_process()
        disk.set_faults()
        shutil.rmtree(store)
        store.with_name("old-copy").rename(store)
        disk.start_process()
        check_promise(
            not (is_returned and wait_until(lambda: is_signed(b"pay bob"), 10)),
            "the confirmed ID got a second signature, for another message",
        )
