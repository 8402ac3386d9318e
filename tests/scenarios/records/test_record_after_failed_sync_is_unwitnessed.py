"""Fault: a sync fails once, the store reopens with that record, and the client's repeat gets its
signature. The repeat only reads. An older copy then replaces the store.

Expected: that copy does not sign the ID again. With `--control` no sync fails.
"""

import errno
import shutil
import signal
import time

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import copy_live_directory, get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import read_metric


def test_record_after_failed_sync_is_unwitnessed():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk, store = FaultyDisk(cluster, coordinator), get_store_directory(coordinator)
        disk.stop_process()
        disk.start_process()
        cluster.wait_until_signing("t")
        time.sleep(2)
        copy_live_directory(store, store.with_name("old-copy"))
        if not IS_CONTROL:
            disk.set_faults(sync_errno=errno.EIO, path_filter=".log")
        print(
            "the call answers",
            get_error_code(cluster.sign("payment", "t", b"pay alice")) or "a signature",
        )
        disk.set_faults()
        time.sleep(1)
        require(
            wait_until(lambda: "signature" in cluster.sign("payment", "t", b"pay alice"), 10),
            "the repeat is not signed",
        )
        time.sleep(5)
        disk.stop_process(signal.SIGTERM)
        shutil.rmtree(store)
        store.with_name("old-copy").rename(store)
        disk.start_process()
        is_signed_again = wait_until(
            lambda: "signature" in cluster.sign("payment", "t", b"pay bob"), 5
        )
        check_promise(
            not is_signed_again,
            "on the older copy, nestsig_store_refused is "
            f"{read_metric(coordinator, 'nestsig_store_refused'):.0f}, and the confirmed ID "
            f"{'got a second signature' if is_signed_again else 'is not signed again'}",
        )
