"""An operator migrates an embedded store to PostgreSQL as the manual says, which leaves the former
directory in place. A client erases a result, and `backup save` then archives the coordinator.

Expected (`backup save --help`): the unencrypted archive has no store, and so no signature. With
`--control`, the operator has deleted the former directory.
"""

import shutil
from pathlib import Path

from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.commands import run_setup_command
from support.config import get_config_path, get_store_directory
from support.postgres import configure_store, start_cluster, start_server
from support.processes import stop_process
from support.recovery import create_backup, recover_store
from support.store_witnesses import start_processes


def test_archive_contains_migrated_store() -> None:
    with start_cluster() as (cluster, root, stack):
        [coordinator] = cluster.find_processes("coordinator")
        directory, former_store = Path(coordinator["data_dir"]), get_store_directory(coordinator)
        port, _ = start_server(cluster, stack, root / "primary")
        signature = bytes.fromhex(sign_until_recorded(cluster, "erased"))
        stop_process(coordinator)
        backup_path = create_backup(coordinator)
        configure_store(coordinator, [port])
        run_setup_command(
            *("store", "restore", "--input", backup_path, "--config", get_config_path(coordinator)),
            *("--postgres-url-file", directory / "postgres.url"),
        )
        recover_store(coordinator)
        start_processes(cluster, [coordinator])
        erasure = cluster.send_request("DELETE", "/v1/sessions/erased")
        require(erasure.get("erased"), f"the erasure answers {erasure}")
        if IS_CONTROL:
            shutil.rmtree(former_store)

        run_setup_command("backup", "save", "--output-dir", root / "backup", directory)
        archive = (root / f"backup/{directory.name}.tar").read_bytes()
    check_promise(signature not in archive, "the archive has the erased signature in plaintext")
