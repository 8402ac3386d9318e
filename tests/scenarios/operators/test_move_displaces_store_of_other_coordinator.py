"""Expected (S8, P14): `store move` changes no other coordinator's store.

Fault: two coordinators with separate stores share a full disk. The operator stops both, and runs
the runbook's `store move --to large-volume` for each. Both directories have the default name
`store`. `--control` gives each its own `--to`.
"""

import shutil

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process


def test_move_displaces_store_of_other_coordinator():
    with create_two_signer_cluster() as first, create_two_signer_cluster() as second:
        signature = sign_until_recorded(first, "payment")
        sign_until_recorded(second, "other")
        coordinators = [cluster.find_processes("coordinator")[0] for cluster in (first, second)]
        for coordinator in coordinators:
            stop_process(coordinator)
        volume = first.cluster_file.parent / "large-volume"
        moves = [("store", "move", "--config", get_config_path(c), "--to") for c in coordinators]
        run_setup_command(*moves[0], volume)
        _, output = run_command(*moves[1], volume / "second" if IS_CONTROL else volume)
        # The command's warning says to delete it if it is not needed.
        if "delete it" in output:
            shutil.rmtree(volume / "store.~1~")
        restart_with_log(first, coordinators[0])
        wait_until(lambda: is_ready(coordinators[0]), 10)
        answer, log_line = first.sign("payment", "t", b"m"), read_log_tail(coordinators[0], 1)
    check_promise(
        answer.get("signature") == signature,
        f"the first store answers {describe_answer(answer)} after {output!r}: {log_line}",
    )
