"""A coordinator is killed during a flush, and its store loses its older table files, one of
which holds the write counter.

Expected (docs/storage.md, Corrupt blocks): a backup of a store with a missing table file writes
`OUTPUT.partial`. With `--control`, no flush is in progress at the kill.
"""

from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.disk_faults import FaultyDisk


def test_unfinished_flush_blocks_partial_backup():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk = FaultyDisk(cluster, coordinator)
        disk.start_process()
        store, root = get_store_directory(coordinator), Path(cluster.directory.name)
        backup = ("store", "backup", "--config", get_config_path(coordinator), "--output")
        cluster.wait_until_signing("t")
        # Each backup flushes the memtables.
        run_setup_command(*backup, root / "first")
        cluster.wait_until_signing("t")
        table_paths = set(store.glob("*.sst"))
        if not IS_CONTROL:
            disk.set_faults(sync_delay_ms=60_000, path_filter=".sst")
            interrupted_backup = cluster.spawn([BINARY, *backup, root / "interrupted"])
            has_started = wait_until(lambda: set(store.glob("*.sst")) - table_paths, 15)
            require(has_started, "no flush has started")
            interrupted_backup.kill()
            interrupted_backup.wait()
        disk.stop_process()

        for path in table_paths:
            path.unlink()
        _, output = run_command(*backup, root / "output")
        check_promise((root / "output.partial").exists(), f"the backup wrote no file: {output}")
