"""Expected (O6): `store backup --config` writes every durable record, also if the history of
trees is damaged or the audit key is unreadable. With `--control`, both files are intact.
"""

from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.backups import export_restored_backup
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.processes import stop_process


@pytest.mark.parametrize("file_name", ["trees.store.bookmark", "audit.key"])
def test_damaged_file_blocks_backup(file_name: str) -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path = get_config_path(coordinator)
        require("signature" in cluster.sign("payment", "t", b"first"), "no signature")
        stop_process(coordinator)
        if not IS_CONTROL:
            config_path.with_name(file_name).write_text("truncated")
        backup_path = Path(cluster.directory.name) / "records.backup"
        status, output = run_command(
            "store", "backup", "--config", config_path, "--output", backup_path
        )
        check_promise(
            status == 0 and "payment" in export_restored_backup(backup_path),
            f"store backup exited with {status}: {output}",
        )
