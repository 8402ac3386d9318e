"""Fault: a `store init` of an embedded store is killed before one of its syncs.

Expected: after a repeat of the command, the directory holds a store that opens. With `--control`,
the command is killed only before its first sync.
"""

import shutil
import subprocess

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command
from support.config import get_config_path, get_store_directory
from support.processes import stop_process


def test_interrupted_init_cannot_be_repeated():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        stop_process(coordinator)
        directory = get_store_directory(coordinator)
        arguments = ["store", "init", "--config", get_config_path(coordinator)]
        failures = []
        for call_number in range(1, 2 if IS_CONTROL else 100):
            shutil.rmtree(directory)
            injection = f"inject=fsync:signal=KILL:when={call_number}"
            command = ["strace", "-f", "-e", "trace=fsync", "-e", injection, BINARY, *arguments]
            if subprocess.run(command, capture_output=True).returncode == 0:
                require(call_number > 1, "the command was never interrupted")
                break
            _, repeat_output = run_command(*arguments)
            exit_code, output = run_command("store", "export", "--directory", directory)
            if exit_code != 0:
                failures.append(f"sync {call_number}: {repeat_output} {output}")
    check_promise(not failures, f"{len(failures)} repeats left no usable store: {failures[:1]}")
