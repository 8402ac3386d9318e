"""The manifest of an embedded store loses the flush of an erasure, and the table file with the
write counter is truncated.

Expected (docs/storage.md, Corrupt blocks): a restore has the ID, and has the erased signature only
with `--include-unverified-results`. With `--control`, the table file is intact.
"""

import os
from pathlib import Path

from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.backups import export_restored_backup
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.config import get_config_path, get_store_directory


def test_partial_backup_misses_lost_flush():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store, root = get_store_directory(coordinator), Path(cluster.directory.name)
        flush = ("store", "backup", "--config", get_config_path(coordinator), "--output")
        signature = sign_until_recorded(cluster, "revoked")
        run_setup_command(*flush, root / "signed")
        manifest_path = store / (store / "CURRENT").read_text().strip()
        manifest_bytes = manifest_path.stat().st_size
        counter_path = max(path for path in store.glob("*.sst") if b"default" in path.read_bytes())
        answer = cluster.send_request("DELETE", "/v1/sessions/revoked")
        require(answer.get("erased"), f"the erasure answers {answer}")
        run_setup_command(*flush, root / "erased")
        cluster.kill_process(coordinator)

        os.truncate(manifest_path, manifest_bytes)
        if not IS_CONTROL:
            os.truncate(counter_path, 1)
        _, output = run_command("store", "backup", "--directory", store, "--output", root / "last")
        exported = export_restored_backup(root / "last.partial")
        check_promise(signature not in exported, f"the erased signature is restored: {output}")
        check_promise("revoked" in exported, f"the ID is not restored: {output}")
        exported = export_restored_backup(root / "last.partial", "--include-unverified-results")
        check_promise(signature in exported, f"the operator cannot restore the result: {output}")
        _, exported = run_command("store", "export", "--directory", store)
        check_promise(signature not in exported, "the erased signature is exported")
