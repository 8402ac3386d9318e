"""Expected: a coordinator serves nothing from a log whose last acknowledged commit is damaged.

The coordinator loses power directly after an answer, so the unsynced
watermark returns to an earlier value. One byte of that commit changes. Attempts are repeated until
no commit follows the session's. With `--control`, no byte changes.
"""

import re

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import is_ready

ATTEMPT_COUNT = 20


def test_damaged_last_commit_passes_as_torn_tail():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk, store = FaultyDisk(cluster, coordinator), get_store_directory(coordinator)
        watermark_path = store / "NESTSIG_WATERMARK"
        disk.stop_process()
        for index in range(ATTEMPT_COUNT):
            session_id = f"payment-{index:02}"
            disk.start_process()
            cluster.wait_until_signing("t")
            require("signature" in cluster.sign(session_id, "t", b"pay alice"), "no signature")
            disk.stop_process()
            [log_path] = [
                path for path in store.glob("*.log") if session_id.encode() in path.read_bytes()
            ]
            log = bytearray(log_path.read_bytes())
            offset = log.index(session_id.encode())
            synced_watermark = bytes.fromhex(
                re.findall(r"NESTSIG_WATERMARK \d+ (\w{64})", disk.journal_path.read_text())[-1]
            )
            is_last_commit = log.count(b"commit_number", offset) == 1
            if is_last_commit and synced_watermark != watermark_path.read_bytes():
                break
        watermark_path.write_bytes(synced_watermark)
        if not IS_CONTROL:
            log[offset] ^= 1
            log_path.write_bytes(log)

        disk.start_process()
        wait_until(lambda: is_ready(coordinator), 10)
        check_promise(
            "signature" not in cluster.sign(session_id, "t", b"pay bob"),
            f"the confirmed ID {session_id} got a second signature, for another message",
        )
