"""Expected (docs/storage.md, Backup and restore): a store's backup is encrypted by default, and
backups work on a file system without hard links and with secrets from a password manager.
"""

import os
import subprocess
from pathlib import Path

import pytest

from support.api import sign_until_recorded
from support.assertions import check_promise
from support.backups import export_restored_backup
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command, run_setup_command
from support.config import get_config_path


def create_passphrase_file(root):
    path = root / "passphrase"
    path.touch(mode=0o600)
    path.write_text("four words in sequence\n")
    return path


def test_backup_is_encrypted_under_a_key_outside_the_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, root = get_config_path(coordinator), Path(cluster.directory.name)
        signature = sign_until_recorded(cluster, "payment")
        backup = ("store", "backup", "--config", config_path, "--output")
        status, output = run_command(*backup, root / "encrypted")
        check_promise(status == 0 and "backup.key" in output, f"no key is named: {output}")
        run_setup_command(*backup, root / "plain", "--unencrypted")
        for secret in (bytes.fromhex(signature), b"payment"):
            check_promise(secret in (root / "plain").read_bytes(), "the plaintext lacks a record")
            check_promise(secret not in (root / "encrypted").read_bytes(), "a record is readable")

        key_path = config_path.with_name("backup.key").rename(root / "moved.key")
        status, output = run_command("store", "verify", "--input", root / "encrypted")
        check_promise(status != 0 and "--identity-file" in output, f"no key is needed: {output}")
        for name in ("encrypted", "plain"):
            exported = export_restored_backup(root / name, "--identity-file", key_path)
            check_promise(signature in exported, f"the {name} backup lacks the signature")


def test_backup_needs_no_hard_links():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        [signer] = cluster.find_processes("signer", "a")
        root = Path(cluster.directory.name)
        # These are the errors of an object store's FUSE mount.
        tracer = ["strace", "-f", "-o", os.devnull, "-e", "trace=renameat2,link,linkat"]
        tracer += ["-e", "inject=renameat2:error=EINVAL", "-e", "inject=link,linkat:error=EPERM"]
        signer_options = ["--dir", signer["data_dir"], "--backup-passphrase-file"]
        commands = {
            "records": ["store", "backup", "--config", get_config_path(coordinator), "--output"],
            "key": ["backup", "create", *signer_options, create_passphrase_file(root), "--file"],
        }
        for name, arguments in commands.items():
            command = [*tracer, BINARY, *arguments, root / name]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            check_promise(result.returncode == 0, f"no backup of the {name}: {result.stderr}")
            content = (root / name).read_bytes()
            subprocess.run(command, capture_output=True, check=False)
            check_promise(content == (root / name).read_bytes() != b"", f"{name} was overwritten")


@pytest.mark.parametrize("option", ["--passphrase-file", "--identity-file"])
def test_piped_secret_of_a_key_is_refused(option):
    with create_two_signer_cluster() as cluster:
        [signer] = cluster.find_processes("signer", "a")
        root = Path(cluster.directory.name)
        create_passphrase_file(root)

        def run_script(arguments):
            script = (
                f'"$0" backup {arguments} --file key --backup-passphrase-file <(cat passphrase)'
            )
            command = ["bash", "-c", script, BINARY, signer["data_dir"]]
            return subprocess.run(command, cwd=root, capture_output=True, text=True, check=False)

        result = run_script('create --dir "$1"')
        check_promise(result.returncode == 0, f"a piped backup passphrase fails: {result.stderr}")
        result = run_script(f"restore --dir restored {option} <(cat passphrase)")
        check_promise("regular file" in result.stderr, f"the cause is not named: {result.stderr}")
        check_promise(not (root / "restored").exists(), "the signer's secret is a pipe")
