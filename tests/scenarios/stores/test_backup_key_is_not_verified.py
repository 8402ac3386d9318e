"""Fault: the operator's copy of `backup.key` is not the key of the backup.

Expected: `store verify --identity-file COPY` fails, as a restore on another machine would. With
`--control`, the backup's own key is absent.
"""

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.recovery import create_backup


def test_verify_accepts_other_identity_file():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        backup_path = create_backup(coordinator)
        key_path = backup_path.with_name("backup.key")
        earlier_key_path = key_path.rename(key_path.with_name("earlier.key"))
        backup_path.unlink()
        key_path.with_name("backup.key.used").unlink()
        create_backup(coordinator)  # This creates another key.
        if IS_CONTROL:
            key_path.unlink()
        status, output = run_command(
            "store", "verify", "--input", backup_path, "--identity-file", earlier_key_path
        )
    check_promise(status != 0, f"expected a failure with another key, got {output!r}")
