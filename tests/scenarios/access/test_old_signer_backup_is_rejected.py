"""Fault: a signer of 8f30687 lists one witness at two addresses. Its backup is restored after the
upgrade.

Expected (CHANGELOG.md): everything that 8f30687 stored opens. With `--control`, the signer lists
the witness once.
"""

import os
import subprocess
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.commands import find_release, run_command
from support.config import append_text


@pytest.mark.skipif(not find_release("8f30687"), reason="needs an earlier release")
def test_old_signer_backup_is_rejected():
    os.chdir(os.environ["TMPDIR"])
    old_binary = find_release("8f30687")

    def run_old_command(command):
        result = subprocess.run([old_binary, *command.split()], capture_output=True, text=True)
        require(result.returncode == 0, f"{command}: {result.stderr}")

    run_old_command("init witness --dir witness --name witness --address 10.0.0.1:7100 --signer a")
    run_old_command(
        "init signer --dir signer --name a --address 127.0.0.1:7101 --identity-file identity.key "
        "--witness witness/descriptor.toml --policy allow-all"
    )
    run_old_command("ca create --dir ca")
    run_old_command("ca issue --dir ca --name a --request signer/tls.csr --output a.crt")
    run_old_command("certificate install --dir signer --ca ca/ca.crt --certificate a.crt")
    if not IS_CONTROL:
        entry = Path("witness/descriptor.toml").read_text().splitlines()
        fields = [line for line in entry if line.startswith(("name", "pin"))]
        append_text(
            Path("signer/config.toml"),
            "\n".join(["", "[[witnesses]]", 'address = "10.1.0.1:7100"', *fields, ""]),
        )
    run_old_command("config check signer/config.toml")
    Path("passphrase").write_text("a long passphrase for this test\n")
    Path("passphrase").chmod(0o600)
    backup_options = "--file signer.backup --backup-passphrase-file passphrase"
    run_old_command(f"backup create --dir signer {backup_options}")

    command = f"backup restore --dir restored {backup_options} --identity-file identity.key"
    status, output = run_command(*command.split())
    check_promise(
        Path("restored/config.toml").exists(),
        f"the restore exits with {status}, and leaves no directory to correct: {output}",
    )
