"""Fault: a `store restore` that is killed while it moves the finished files into the directory
leaves a store that nothing opens, and its repeat fails with "already exists".

Expected (docs/storage.md): "Nothing opens the result of an interrupted restore; repeat it." With
`--control`, the restore is killed before the move.
"""

import subprocess
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command, run_setup_command
from support.config import get_config_path


def test_interrupted_restore_cannot_be_repeated():
    with create_two_signer_cluster() as cluster:
        [coordinator], root = cluster.find_processes("coordinator"), Path(cluster.directory.name)
        require("signature" in cluster.sign("payment", "t", b"1"), "no signature")
        run_setup_command(
            "store", "backup", "--config", get_config_path(coordinator), "--output", root / "backup"
        )
        failures = []
        for call_number in range(1, 3 if IS_CONTROL else 100):
            directory = root / f"store-{call_number}"
            arguments = ["store", "restore", "--input", root / "backup", "--directory", directory]
            injection = f"inject=rename:signal=KILL:when={call_number}"
            command = ["strace", "-f", "-e", "trace=rename", "-e", injection, BINARY, *arguments]
            if subprocess.run(command, capture_output=True).returncode == 0:
                require(call_number > 1, "the restore was never interrupted")
                break
            _, output = run_command(*arguments)
            if '"payment"' not in run_command("store", "export", "--directory", directory)[1]:
                failures.append(f"rename {call_number}: {output}")
    check_promise(not failures, f"{len(failures)} repeats left no usable store: {failures[:1]}")
