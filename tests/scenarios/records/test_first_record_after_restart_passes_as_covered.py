"""Expected: a signature that no witness covers is withheld, or a copy without it is refused.

The signature is the first record after a restart, and the last write to an embedded store. The
coordinator restarts on a full disk, and the client repeats its call. An older copy then replaces
the store. With `--control`, the first restart is omitted.
"""

import errno
import shutil
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import is_ready


def test_first_record_after_restart_passes_as_covered() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk, store = FaultyDisk(cluster, coordinator), get_store_directory(coordinator)

        def is_signed(session_id, message):
            return "signature" in cluster.sign(session_id, "t", message)

        def read_logs():
            return b"".join(path.read_bytes() for path in sorted(store.glob("*.log")))

        def is_idle():
            content = read_logs()
            time.sleep(1)
            return read_logs() == content

        disk.stop_process()
        disk.start_process()
        require(wait_until(lambda: is_signed("earlier", b"m"), 10), "no signature")
        if not IS_CONTROL:
            disk.stop_process()
            disk.start_process()
            require(wait_until(lambda: is_ready(coordinator), 10), "the coordinator is not ready")
        require(wait_until(is_idle, 10), "the store is not idle")
        shutil.copytree(store, store.with_name("old-copy"))
        # The write's sync never ends, so no proposal follows it.
        disk.set_faults(sync_delay_ms=600_000, path_filter=".log")
        require(not is_signed("payment", b"pay alice"), "the call did not wait for its sync")
        require(b"payment" in read_logs(), "the write is not in the log")
        disk.stop_process()
        disk.set_faults(write_errno=errno.ENOSPC, is_full=True)
        disk.start_process()
        require(wait_until(lambda: is_signed("earlier", b"m"), 10), "a record is withheld")
        was_confirmed = wait_until(lambda: is_signed("payment", b"pay alice"), 3)

        disk.stop_process()
        disk.set_faults()
        shutil.rmtree(store)
        store.with_name("old-copy").rename(store)
        disk.start_process()
        check_promise(
            not (was_confirmed and wait_until(lambda: is_signed("payment", b"pay bob"), 10)),
            "the older copy signed the confirmed ID for another message",
        )
