"""Fault: the sync of a table file fails once during a purge. RocksDB then refuses every write, but
only a client's failed write makes the embedded store reopen. A quiet store stays `/ready`, keeps
the erased signature on disk, and fails the next session.

Expected: after a failed sync the store reopens itself, and the purge completes. With `--control` no
sync fails.
"""

import contextlib
import errno
import time

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import is_ready


def test_failed_background_sync_stops_purge():
    def list_files_with(content):
        names = []
        for path in get_store_directory(coordinator).rglob("*"):
            with contextlib.suppress(OSError):
                names += [path.name] if content in path.read_bytes() else []
        return names

    with create_two_signer_cluster("--erasure-purge-delay-s", 1) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk = FaultyDisk(cluster, coordinator)
        disk.stop_process()
        disk.start_process()
        cluster.wait_until_signing("t")
        signature = bytes.fromhex(cluster.sign("revoked", "t", b"m")["signature"])
        disk.set_faults(sync_errno=0 if IS_CONTROL else errno.EIO, path_filter=".sst")
        cluster.send_request("DELETE", "/v1/sessions/revoked")
        time.sleep(3)
        disk.set_faults()
        is_purged = wait_until(lambda: not list_files_with(signature), 30)
        # The reopen deletes the files before the store is ready again.
        wait_until(lambda: is_ready(coordinator), 15)
        state = (
            f"files with the erased signature: {list_files_with(signature)}; ready: "
            f"{is_ready(coordinator)}"
        )
        code = get_error_code(cluster.sign("next", "t", b"m"))
        check_promise(
            is_purged and code is None, f"{state}; the next session answers {code or 'a signature'}"
        )
