"""A table file of values is replaced by another store's, and one bit changes in the footer of a
second table file.

Expected (promise 1): the restored store signs, and never returns the other store's record, even
with `--include-unverified-results`. With `--control`, that footer is intact.
"""

import shutil
from pathlib import Path

from support.api import create_uuid7, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.backups import export_restored_backup
from support.cluster import Cluster, create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.concurrency import wait_until
from support.config import get_store_directory
from support.processes import read_log_tail, restart_with_log
from support.recovery import create_backup, delete_store, recover_store


def record_session(cluster: Cluster) -> tuple[str, Path]:
    """Sign `payment`, and kill the coordinator. Return the signature and its table file."""
    [coordinator] = cluster.find_processes("coordinator")
    signature = sign_until_recorded(cluster, "payment")
    # A backup flushes the memtables.
    create_backup(coordinator)
    cluster.kill_process(coordinator)
    paths = get_store_directory(coordinator).glob("*.sst")
    [table_path] = [path for path in paths if bytes.fromhex(signature)[16:32] in path.read_bytes()]
    return signature, table_path


def test_partial_backup_accepts_foreign_table() -> None:
    with create_two_signer_cluster() as cluster, create_two_signer_cluster() as other_cluster:
        _, table_path = record_session(cluster)
        foreign_signature, foreign_path = record_session(other_cluster)
        [coordinator], store = cluster.find_processes("coordinator"), table_path.parent
        shutil.copyfile(foreign_path, table_path)
        if not IS_CONTROL:
            damaged_path = min(path for path in store.glob("*.sst") if path != table_path)
            content = bytearray(damaged_path.read_bytes())
            content[-1] ^= 1
            damaged_path.write_bytes(content)
        output_path = Path(cluster.directory.name) / "last"
        _, output = run_command("store", "backup", "--directory", store, "--output", output_path)
        backup_path = output_path.with_suffix(".partial")
        require(backup_path.exists(), f"no partial backup: {output}")
        exported = export_restored_backup(backup_path, "--include-unverified-results")
        check_promise(foreign_signature not in exported, "the backup has the foreign signature")

        delete_store(coordinator)
        restore = ("store", "restore", "--input", backup_path, "--directory", store)
        run_setup_command(*restore, "--accept-data-loss")
        recover_store(coordinator)
        restart_with_log(cluster, coordinator)
        # The recovery has closed every ID except later UUIDv7s.
        is_signing = wait_until(lambda: "signature" in cluster.sign(create_uuid7(), "t", b"m"), 20)
        check_promise(is_signing, f"nothing is signed: {read_log_tail(coordinator, 2)}")
        for answer in (
            cluster.send_request("GET", "/v1/sessions/payment"),
            cluster.sign("payment", "t", b"m"),
        ):
            check_promise("signature" not in answer, f"the lost session answers {answer}")
