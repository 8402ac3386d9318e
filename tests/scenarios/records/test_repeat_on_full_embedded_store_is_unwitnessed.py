"""Expected: a write that no witness covers is withheld, or a copy without it is refused.

A signature or an erasure is the last write to an embedded store. The coordinator restarts on a full
disk, and the client repeats its call. An older copy then replaces the store. With `--control`, the
disk has space.
"""

import errno
import shutil
import time

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.disk_faults import FaultyDisk


def check_repeat(erases_session):
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk, store = FaultyDisk(cluster, coordinator), get_store_directory(coordinator)
        disk.stop_process()
        disk.start_process()
        cluster.wait_until_signing("t")

        def is_signed(session_id, message):
            return "signature" in cluster.sign(session_id, "t", message)

        def is_confirmed():
            if erases_session:
                return cluster.send_request("DELETE", "/v1/sessions/earlier").get("erased")
            return is_signed("payment", b"pay alice")

        def read_logs():
            return b"".join(path.read_bytes() for path in sorted(store.glob("*.log")))

        def is_idle():
            content = read_logs()
            time.sleep(1)
            return read_logs() == content

        for session_id in ("earlier", "latest"):
            require(wait_until(lambda id=session_id: is_signed(id, b"m"), 10), "no signature")
        require(wait_until(is_idle, 10), "the store is not idle")
        shutil.copytree(store, store.with_name("old-copy"))
        # The write's sync never ends, so no proposal follows it.
        disk.set_faults(sync_delay_ms=600_000, path_filter=".log")
        key = b"earlier" if erases_session else b"payment"
        key_count = read_logs().count(key)
        require(not is_confirmed(), "the call did not wait for its sync")
        require(read_logs().count(key) > key_count, "the write is not in the log")
        disk.stop_process()
        disk.set_faults(write_errno=0 if IS_CONTROL else errno.ENOSPC, is_full=not IS_CONTROL)
        disk.start_process()
        check_promise(wait_until(lambda: is_signed("latest", b"m"), 10), "a record is withheld")
        was_confirmed = wait_until(is_confirmed, 3)

        disk.stop_process()
        disk.set_faults()
        shutil.rmtree(store)
        store.with_name("old-copy").rename(store)
        disk.start_process()
        request = ("earlier", b"m") if erases_session else ("payment", b"pay bob")
        check_promise(
            not (was_confirmed and wait_until(lambda: is_signed(*request), 10)),
            "the older copy contradicts the confirmed answer",
        )


def test_repeat_on_full_embedded_store_is_unwitnessed() -> None:
    check_repeat(erases_session=False)


def test_erasure_on_full_embedded_store_is_unwitnessed() -> None:
    check_repeat(erases_session=True)
