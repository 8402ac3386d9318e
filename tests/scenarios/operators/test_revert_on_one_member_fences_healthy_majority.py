"""Expected (S25, P14): a runbook command loses no acknowledged record while a majority of the
members has it and serves. `store revert` refuses, as it does for a running coordinator on its own
machine.

Fault: one of three members loses its disk, and its operator runs the block of "A lost store" there,
which stops only that coordinator. `--control` only starts that member with an empty directory.
"""

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, restart_with_log
from support.recovery import create_backup, delete_store


def test_revert_on_one_member_fences_healthy_majority():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        members = cluster.find_processes("coordinator")
        backup_path = create_backup(members[0])
        signature = sign_until_recorded(cluster, "payment")
        delete_store(members[0])
        revert = ("store", "revert", "--config", get_config_path(members[0]), "--accept-data-loss")
        result = None if IS_CONTROL else run_command(*revert, "--input", backup_path)
        restart_with_log(cluster, members[0])
        wait_until(lambda: all(map(is_ready, members)), 15)
        answers = [cluster.sign("payment", "t", b"m", index) for index in range(3)]
    check_promise(
        all(answer.get("signature") == signature for answer in answers[1:]),
        f"the members answer {list(map(describe_answer, answers))} after {result}",
    )
