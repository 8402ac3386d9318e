"""Expected (docs/runbook.md: "correct the cause and continue from it"; S20): a `store revert` that
exits with 0 has put the backup of its `--input` into service, so every record in it is served.

Fault: the first `store revert` names only the full backup, and fails because the store witnesses
are down. The operator starts them, and repeats the command with the incremental backup added.
`--control` leaves out the first command.
"""

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command, run_setup_command
from support.config import get_config_path
from support.processes import stop_process
from support.recovery import create_backup, delete_store
from support.store_witnesses import find_store_witnesses, start_processes


@known_issue
def test_repeated_revert_ignores_input():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, witnesses = get_config_path(coordinator), find_store_witnesses(cluster)
        sign_until_recorded(cluster, "sunday")
        full_path = create_backup(coordinator)
        signature = sign_until_recorded(cluster, "monday")
        stop_process(coordinator)
        increment_path = full_path.with_name("monday.backup")
        backup = ("store", "backup", "--config", config_path, "--base", full_path)
        run_setup_command(*backup, "--output", increment_path)
        delete_store(coordinator)

        revert = ("store", "revert", "--config", config_path, "--accept-data-loss", "--input")
        for witness in witnesses:
            stop_process(witness)
        if not IS_CONTROL:
            require(run_command(*revert, full_path)[0] != 0, "the first command succeeded")
        start_processes(cluster, witnesses)
        status, output = run_command(*revert, full_path, increment_path)
        if status != 0 and not IS_CONTROL:
            return
        start_processes(cluster, [coordinator])
        answer = cluster.sign("monday", "t", b"m")
    check_promise(
        answer.get("signature") == signature,
        f"a session in the input answers {describe_answer(answer)} after status 0: {output!r}",
    )
