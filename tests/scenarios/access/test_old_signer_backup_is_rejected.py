"""Fault: a signer of 8f30687 lists one witness at two addresses. Its backup is restored after the
upgrade.

Expected (CHANGELOG.md): everything that 8f30687 stored opens. With `--control`, the signer lists
the witness once. That release's `backup create` wrote both fixtures.
"""

import os
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.commands import run_command

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures/8f30687"


def test_old_signer_backup_is_rejected():
    os.chdir(os.environ["TMPDIR"])
    Path("passphrase").write_text("a long passphrase for this test\n")
    Path("passphrase").chmod(0o600)
    backup = FIXTURE_DIRECTORY / ("witness-once.backup" if IS_CONTROL else "witness-twice.backup")

    command = "backup restore --dir restored --backup-passphrase-file passphrase"
    status, output = run_command(*command.split(), "--file", backup, "--identity-file", "new.key")
    check_promise(
        Path("restored/config.toml").exists(),
        f"the restore exits with {status}, and leaves no directory to correct: {output}",
    )
