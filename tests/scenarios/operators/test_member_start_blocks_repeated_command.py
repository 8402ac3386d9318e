"""Expected (docs/runbook.md: "If one fails or is interrupted, correct the cause and continue from
it"; `store move --help`: "It can be repeated"): the repeat completes the move or the revert.

Fault: the command is killed while the store's directory has another name. The block's next line, or
a service manager, starts the replicated member, which creates that directory anew. The operator
stops it and repeats the command. `--control` leaves out that start.
"""

import shutil
import subprocess

import pytest

from support.api import sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.processes import is_ready, restart_with_log, stop_process
from support.recovery import create_backup


@known_issue
@pytest.mark.parametrize("command_name", ["move", "revert"])
def test_member_start_blocks_repeated_command(command_name):
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members, root = cluster.find_processes("coordinator"), cluster.cluster_file.parent
        store, signature = get_store_directory(members[0]), sign_until_recorded(cluster, "payment")
        arguments = ["store", command_name, "--config", get_config_path(members[0])]
        if command_name == "move":
            arguments += ["--to", root / "large-volume"]
            stopped_members, injection = members[:1], ["-e", "inject=symlink:signal=KILL"]
        else:
            arguments += ["--accept-data-loss", "--input", create_backup(members[0])]
            stopped_members, injection = members, ["-e", "inject=rename:signal=KILL"]
            injection += ["-P", f"{store}.restored"]
        for member in stopped_members:
            stop_process(member)
        for member in stopped_members[1:]:
            shutil.rmtree(get_store_directory(member))
        subprocess.run(["strace", "-f", *injection, BINARY, *arguments], capture_output=True)
        require(not store.exists(), "the command was not killed between its two renames")

        if not IS_CONTROL:
            child = restart_with_log(cluster, members[0])
            wait_until(lambda: (store / "raft-log").exists() or child.poll() is not None, 10)
            child.terminate()
            child.wait()
        status, output = run_command(*arguments)
        check_promise(status == 0, f"the repeat exits with {status}: {output}")
        for member in stopped_members:
            restart_with_log(cluster, member)
        check_promise(wait_until(lambda: all(map(is_ready, members)), 30), "a member is not ready")
        check_promise(sign_until_recorded(cluster, "payment") == signature, "the record is lost")
