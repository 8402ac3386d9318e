"""Fault: `backup.key` has moved, and the operator runs `store backup --base` without naming it.

Expected: the command fails and creates no key, which later backups would silently use. With
`--control`, the key stays.
"""

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.recovery import create_backup


def test_incremental_backup_creates_key() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        base_path = create_backup(coordinator)
        key_path = base_path.with_name("backup.key")
        if not IS_CONTROL:
            key_path.rename(key_path.with_name("moved.key"))
        for path in (base_path.with_name("missing.backup"), base_path):
            status, output = run_command(
                *("store", "backup", "--config", get_config_path(coordinator)),
                *("--base", path, "--output", base_path.with_name("next.backup")),
            )
            check_promise(key_path.exists() == IS_CONTROL, f"a new key exists: {output}")
        check_promise(IS_CONTROL or (status and "--identity-file" in output), f"{output=}")
