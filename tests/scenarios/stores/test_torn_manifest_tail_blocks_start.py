"""Fault: the power fails while RocksDB appends to its manifest, before that append is synced. The
file has its new length, but only the append's first page has reached the disk, and the rest reads
as zeros. The coordinator then never starts again and asks for a backup, although the synced
manifest and the log hold every acknowledged record.

Expected: as storage.md states, a power loss discards only what was unsynced, as it does for the
same tear in the log. With `--control` the file ends at that page boundary instead.
"""

import os
import re
import signal

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import read_log_tail, suspend_process

PAGE_BYTES = 4096


def test_torn_manifest_tail_blocks_start():
    def find_unsynced_boundary():
        """Return the manifest's synced size, a page boundary within its unsynced append, and its
        size, or None.
        """
        size = manifest.stat().st_size
        synced_size = int(re.findall(rf"/{manifest.name} (\d+)", disk.journal_path.read_text())[-1])
        boundary = (synced_size // PAGE_BYTES + 1) * PAGE_BYTES
        return (synced_size, boundary, size) if boundary < size - 16 else None

    with create_two_signer_cluster("--erasure-purge-delay-s", 1) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk, store = FaultyDisk(cluster, coordinator), get_store_directory(coordinator)
        disk.stop_process()
        disk.start_process()
        cluster.wait_until_signing("t")
        signature = cluster.sign("payment", "t", b"m")["signature"]
        manifest = store / (store / "CURRENT").read_text().strip()
        disk.set_faults(sync_delay_ms=250, path_filter="MANIFEST")
        for index in range(60):
            # The purge after an erasure flushes the memtables, as every 32 MiB of records does.
            cluster.sign(f"erased-{index}", "t", b"m")
            cluster.send_request("DELETE", f"/v1/sessions/erased-{index}")
            if wait_until(find_unsynced_boundary, 1):
                # The sync may end before a signal arrives.
                suspend_process(coordinator)
                if find_unsynced_boundary():
                    break
                os.kill(coordinator["pid"], signal.SIGCONT)
        disk.stop_process()
        require(
            find_unsynced_boundary(), "no unsynced append to the manifest crosses a page boundary"
        )
        synced_size, boundary, size = find_unsynced_boundary()
        os.truncate(manifest, boundary)
        if not IS_CONTROL:
            os.truncate(manifest, size)
        disk.set_faults()
        disk.start_process()
        is_served = wait_until(
            lambda: (
                disk.child.poll() is not None
                or cluster.send_request("GET", "/v1/sessions/payment").get("signature") == signature
            ),
            15,
        )
        summary = f"the manifest had {synced_size} synced bytes of {size}, and kept {boundary}"
        if disk.child.poll() is not None:
            message = read_log_tail(coordinator, 1).replace(str(store), "STORE")
            status, _ = run_command(
                "store", "recover", "--config", get_config_path(coordinator), "--accept-data-loss"
            )
            check_promise(
                False,
                f"{summary}; the coordinator exits, and `store recover` exits with {status}: "
                f"{message}",
            )
        check_promise(
            is_served, f"{summary}; the coordinator does not return the recorded signature"
        )
        print(f"{summary}; the coordinator starts, and returns the recorded signature")
