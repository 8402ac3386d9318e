"""Fault: for a replicated store, `store backup --config` asks the running member whether it is
current, and then reads the configuration's directory without checking that this member has it open.
After a coordinator's directory has moved to another volume, a scheduled backup with the former path
exits with status 0 and no warning, and lacks every later record.

Expected (docs/storage.md, Backup and restore): a backup with `--config` has every record that was
durable at its start, or fails. With `--control`, the backup uses the new path.
"""

import shutil
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, restart_with_log, stop_process


def test_backup_reads_stale_member_directory():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        coordinator, root = cluster.find_processes("coordinator")[0], Path(cluster.directory.name)
        require("signature" in cluster.sign("before", "t", b"x"), "no signature")
        former_config_path = get_config_path(coordinator)
        stop_process(coordinator)
        coordinator["data_dir"] = str(
            shutil.copytree(coordinator["data_dir"], root / "large-volume")
        )
        coordinator["command"] = [BINARY, "coordinator", "--config", get_config_path(coordinator)]
        restart_with_log(cluster, coordinator)
        require(wait_until(lambda: is_ready(coordinator), 15), "not ready")
        session_ids = [f"after-{index}" for index in range(20)]
        require(
            all("signature" in cluster.sign(session_id, "t", b"x") for session_id in session_ids),
            "no signature",
        )
        config_path = get_config_path(coordinator) if IS_CONTROL else former_config_path
        status, output = run_command(
            "store", "backup", "--config", config_path, "--output", root / "records.backup"
        )
        if status:
            return
        run_command(
            "store", "restore", "--input", root / "records.backup", "--directory", root / "restored"
        )
        exported = run_command("store", "export", "--directory", root / "restored")[1]
    missing_count = sum(f'"{session_id}"' not in exported for session_id in session_ids)
    check_promise(
        missing_count == 0,
        f"the backup exited with 0 and printed {output!r}, but lacks {missing_count} of 20 "
        "confirmed sessions",
    )
