"""An embedded store has two faults: the footer of its oldest table file is damaged, and the
manifest or the log loses its last records, which include an erasure.

Expected (docs/storage.md, Corrupt blocks): the restored store has the ID, but not the erased
signature. With `--control`, no table file is damaged.
"""

import os
from pathlib import Path

import pytest

from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.backups import export_restored_backup
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.config import get_config_path, get_store_directory
from support.processes import restart_and_wait

MAGIC_NUMBER_BYTES = 8


@pytest.mark.parametrize("truncated_file", ["manifest", "log"])
def test_damaged_table_hides_lost_erasure(truncated_file):
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        store, root = get_store_directory(coordinator), Path(cluster.directory.name)
        source = ("--config", get_config_path(coordinator))
        signature = sign_until_recorded(cluster, "revoked")
        # Each backup flushes the memtables.
        run_setup_command("store", "backup", *source, "--output", root / "signed")
        cluster.wait_until_signing("t")
        manifest_path = store / (store / "CURRENT").read_text().strip()
        path = manifest_path if truncated_file == "manifest" else max(store.glob("*.log"))
        byte_count = path.stat().st_size
        answer = cluster.send_request("DELETE", "/v1/sessions/revoked")
        require(answer.get("erased"), f"the erasure answers {answer}")
        if truncated_file == "manifest":
            run_setup_command("store", "backup", *source, "--output", root / "erased")
        else:
            # With --config, the witnesses show that the log's end is missing.
            source = ("--directory", store)
        cluster.wait_until_signing("t")
        cluster.kill_process(coordinator)

        os.truncate(path, byte_count)
        if not IS_CONTROL:
            table_path = min(store.glob("*.sst"))
            content = table_path.read_bytes()
            table_path.write_bytes(content[:-MAGIC_NUMBER_BYTES] + bytes(MAGIC_NUMBER_BYTES))
        _, output = run_command("store", "backup", *source, "--output", root / "backup")
        [backup_path] = root.glob("backup*")
        exported = export_restored_backup(backup_path)
        check_promise("revoked" in exported, f"the backup lacks the ID: {output}")
        check_promise(
            signature not in exported,
            f"the restored store has the erased signature; the backup printed: {output}",
        )
