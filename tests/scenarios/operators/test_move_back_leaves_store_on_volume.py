"""Expected (S8): once `store move --to DIR` exits with 0, the store's files are below DIR, so the
previous volume can be removed.

Fault: none. After "A full disk", the operator has enlarged the first disk, moves the store back
with `--to coordinator`, and removes the temporary volume. `--control` moves it to a third
directory.
"""

import shutil

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process


def test_move_back_leaves_store_on_volume():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, root = get_config_path(coordinator), cluster.cluster_file.parent
        signature = sign_until_recorded(cluster, "payment")
        stop_process(coordinator)
        move = ("store", "move", "--config", config_path, "--to")
        run_setup_command(*move, root / "large-volume")
        status, output = run_command(*move, root / "third" if IS_CONTROL else config_path.parent)
        if status != 0 and not IS_CONTROL:
            return
        shutil.rmtree(root / "large-volume")
        child = restart_with_log(cluster, coordinator)
        wait_until(lambda: is_ready(coordinator) or child.poll() is not None, 15)
        answer, log_line = cluster.sign("payment", "t", b"m"), read_log_tail(coordinator, 1)
    check_promise(
        answer.get("signature") == signature,
        f"after {output!r}, the session answers {describe_answer(answer)}: {log_line}",
    )
