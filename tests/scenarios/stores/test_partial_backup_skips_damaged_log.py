"""A session is signed and erased. After a crash, one bit changes in the log record of the erasure,
and one in the footer of a table file.

Expected (docs/storage.md, Corrupt blocks): a backup with a damaged footer has every record, and a
damaged log is named. So its restore lacks the erased signature. With `--control`, the footer is
intact.
"""

from pathlib import Path

from support.api import get_error_code, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.backups import export_restored_backup
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path, get_store_directory
from support.processes import restart_and_wait

SESSION_ID = "revoked-commitment"
# RocksDB's log consists of blocks of this size, and its reader can resume at the next one.
LOG_BLOCK_BYTES = 32 * 1024


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def test_partial_backup_skips_damaged_log():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store, root = get_store_directory(coordinator), Path(cluster.directory.name)
        signature = sign_until_recorded(cluster, SESSION_ID)
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        answer = cluster.send_request("DELETE", f"/v1/sessions/{SESSION_ID}")
        require(answer.get("erased"), f"the erasure answers {answer}")
        answer = cluster.send_request("GET", f"/v1/sessions/{SESSION_ID}")
        require(get_error_code(answer) == "erased", f"the lookup answers {answer}")
        [log_path] = [
            path for path in store.glob("*.log") if SESSION_ID.encode() in path.read_bytes()
        ]
        erasure_offset = log_path.read_bytes().index(SESSION_ID.encode())
        while log_path.stat().st_size < erasure_offset + 2 * LOG_BLOCK_BYTES:
            cluster.wait_until_signing("t")
        cluster.kill_process(coordinator)

        flip_bit(log_path, erasure_offset)
        if not IS_CONTROL:
            flip_bit(min(store.glob("*.sst")), -1)
        _, output = run_command(
            "store", "backup", "--config", get_config_path(coordinator), "--output", root / "backup"
        )
        [backup_path] = root.glob("backup*")
        exported = export_restored_backup(backup_path)
        check_promise("write-ahead log" in output, f"the backup names no log: {output}")
        check_promise(
            signature not in exported,
            f"the restored store has the erased signature; the backup printed: {output}",
        )
