"""The manifest of an embedded store loses its last records, which include a compaction and the
flush of an erasure. No table file or log is damaged.

Expected (docs/storage.md, Corrupt blocks): no restore has a signature whose erasure may have been
in a lost file. With `--control`, the manifest is intact.
"""

import os
from pathlib import Path

from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.backups import export_restored_backup
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.config import get_config_path, get_store_directory
from support.processes import restart_and_wait

# A column family is compacted at 8 table files, and each backup adds one.
MAX_BACKUP_COUNT = 8


def test_partial_backup_skips_truncated_manifest():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        store, root = get_store_directory(coordinator), Path(cluster.directory.name)
        backup = ("store", "backup", "--config", get_config_path(coordinator), "--output")
        manifest_path = store / (store / "CURRENT").read_text().strip()
        signature = sign_until_recorded(cluster, "revoked")
        run_setup_command(*backup, root / "signed")
        manifest_bytes, listed_tables = manifest_path.stat().st_size, list(store.glob("*.sst"))
        answer = cluster.send_request("DELETE", "/v1/sessions/revoked")
        require(answer.get("erased"), f"the erasure answers {answer}")
        for index in range(MAX_BACKUP_COUNT):
            run_setup_command(*backup, root / f"erased-{index}")
            cluster.wait_until_signing("t")
            if not all(path.exists() for path in listed_tables):
                break
        cluster.kill_process(coordinator)
        require(not all(path.exists() for path in listed_tables), "no compaction has finished")

        if not IS_CONTROL:
            os.truncate(manifest_path, manifest_bytes)
        _, output = run_command(*backup, root / "backup")
        [backup_path] = root.glob("backup*")
        exported = export_restored_backup(backup_path)
        require(IS_CONTROL or "manifest" in output, f"the backup failed otherwise: {output}")
        check_promise(
            signature not in exported,
            f"the restored store has the erased signature; the backup printed: {output}",
        )
