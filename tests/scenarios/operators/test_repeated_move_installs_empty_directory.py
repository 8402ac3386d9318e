"""Expected (docs/runbook.md: "correct the cause and continue from it. Repeating a command loses
nothing"): a `store move` that exits with 0 leaves the records in service.

Fault: the store is a volume's root, so `store move` copies it and then fails with "a mount point
cannot be replaced by a link". The operator unmounts the volume and repeats the command.
`--control` has no mount point.
"""

import shutil
import subprocess

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process


@known_issue
def test_repeated_move_installs_empty_directory():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store, root = get_store_directory(coordinator), cluster.cluster_file.parent
        signature = sign_until_recorded(cluster, "payment")
        stop_process(coordinator)
        if not IS_CONTROL:
            shutil.move(store, root / "full-volume")
            store.mkdir()
            subprocess.run(["mount", "--bind", root / "full-volume", store], check=True)
        move = ("store", "move", "--config", get_config_path(coordinator), "--to", root / "large")
        _, first_output = run_command(*move)
        if not IS_CONTROL:
            subprocess.run(["umount", store], check=True)
        status, output = run_command(*move)
        if status != 0 and not IS_CONTROL:
            return
        child = restart_with_log(cluster, coordinator)
        wait_until(lambda: is_ready(coordinator) or child.poll() is not None, 15)
        answer, log_line = cluster.sign("payment", "t", b"m"), read_log_tail(coordinator, 1)
    check_promise(
        answer.get("signature") == signature,
        f"after {first_output!r} and {output!r}, it answers {describe_answer(answer)}: {log_line}",
    )
