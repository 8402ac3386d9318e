"""Fault: a `store restore` is killed while it moves its files, and the operator deletes the
`incomplete-*` entry, which docs/storage.md calls safe to delete.

Expected: a repeat of the restore succeeds. With `--control`, the entry stays.
"""

import shutil
import subprocess
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command, run_setup_command
from support.config import get_config_path


def test_deleted_staging_directory_blocks_restore():
    with create_two_signer_cluster() as cluster:
        [coordinator], root = cluster.find_processes("coordinator"), Path(cluster.directory.name)
        require("signature" in cluster.sign("payment", "t", b"1"), "no signature")
        run_setup_command(
            "store", "backup", "--config", get_config_path(coordinator), "--output", root / "backup"
        )
        failures = []
        for call_number in range(1, 100):
            directory = root / f"store-{call_number}"
            arguments = ["store", "restore", "--input", root / "backup", "--directory", directory]
            injection = f"inject=rename:signal=KILL:when={call_number}"
            command = ["strace", "-f", "-e", "trace=rename", "-e", injection, BINARY, *arguments]
            if subprocess.run(command, capture_output=True).returncode == 0:
                require(call_number > 1, "the restore was never interrupted")
                break
            for entry in [] if IS_CONTROL else directory.glob("incomplete-*"):
                shutil.rmtree(entry)
            exit_code, output = run_command(*arguments)
            if exit_code != 0:
                failures.append(f"rename {call_number}: {output}")
    check_promise(not failures, f"{len(failures)} repeats failed: {failures[:1]}")
