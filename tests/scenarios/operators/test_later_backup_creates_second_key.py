"""Expected (docs/runbook.md: "The first run creates backup.passphrase or backup.key. Keep a copy
apart"): the copy of the first run's key opens every backup that `backup save` reports as written.

Fault: `backup.key` is missing at a later run, as after a rebuild from `coordinator.tar`, which
omits it. The command must then fail, as it does for `backup.passphrase`. `--control` keeps the
file.
"""

import shutil

from support.assertions import IS_CONTROL, check_promise, require
from support.commands import run_command
from support.deployment import Deployment, read_blocks


def test_later_backup_creates_second_key():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        blocks = read_blocks("runbook", "What to back up")
        [script] = [script for owners, script in blocks if owners == ["operator"]]
        directory, key_copy = deployment.root / "operator", deployment.root / "offline.key"
        require(deployment.run_script("operator", script)[0] == 0, "the first backup failed")
        shutil.copy(directory / "backup.key", key_copy)
        if not IS_CONTROL:
            (directory / "backup.key").unlink()
        require(deployment.sign_message()[0] == 0, "no signature")
        backup_status, backup_output = deployment.run_script("operator", script)
        backup_path = directory / "backup/coordinator.backup"
        status, output = run_command(
            "store", "verify", "--input", backup_path, "--identity-file", key_copy
        )
    check_promise(
        status == 0, f"the backup exited with {backup_status}: {backup_output!r}; then: {output!r}"
    )
