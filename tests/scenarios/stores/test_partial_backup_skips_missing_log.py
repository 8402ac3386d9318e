"""A session is signed and erased. After a crash, the store lacks the write-ahead log with the
erasure, and the end of the table file with its commit number.

Expected (R4, R6): the restored store has the ID, but not the erased signature. With
`--control`, the table file is intact.
"""

import os
from pathlib import Path

from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.backups import export_restored_backup
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_store_directory
from support.processes import restart_and_wait

SESSION_ID = "revoked-commitment"


def test_partial_backup_skips_missing_log() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store, root = get_store_directory(coordinator), Path(cluster.directory.name)
        signature = sign_until_recorded(cluster, SESSION_ID)
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        answer = cluster.send_request("DELETE", f"/v1/sessions/{SESSION_ID}")
        require(answer.get("erased"), f"the erasure answers {answer}")
        cluster.kill_process(coordinator)

        log_paths = [
            path for path in store.glob("*.log") if SESSION_ID.encode() in path.read_bytes()
        ]
        require(log_paths, "no log has the erasure")
        for path in log_paths:
            path.unlink()
        if not IS_CONTROL:
            tables = [path for path in store.glob("*.sst") if b"default" in path.read_bytes()]
            os.truncate(max(tables), 1)
        _, output = run_command(
            "store", "backup", "--directory", store, "--output", root / "backup"
        )
        exported = export_restored_backup(root / "backup.partial")
        check_promise(
            signature not in exported and SESSION_ID in exported,
            f"the restored store has the erased signature, or lacks its ID: {output}",
        )
