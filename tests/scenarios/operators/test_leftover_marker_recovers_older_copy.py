"""Expected (S20): a `store revert` that exits with 0 has put its `--input` into service, and never
an older copy that happens to be in the store's directory.

Fault: an earlier `store revert` failed at its recovery, after which the operator found the current
store and copied it back. Later the volume is rolled back to an older snapshot, and the operator
reverts to a complete backup. `--control` leaves out the earlier command.
"""

import shutil

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path, get_store_directory
from support.processes import stop_process
from support.recovery import create_backup, delete_store
from support.store_witnesses import start_processes


@known_issue
def test_leftover_marker_recovers_older_copy():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store, snapshot = get_store_directory(coordinator), cluster.cluster_file.with_name("copy")
        sign_until_recorded(cluster, "pay-1")
        backup_path = create_backup(coordinator)
        stop_process(coordinator)
        shutil.copytree(store, snapshot)
        revert = ("store", "revert", "--config", get_config_path(coordinator))
        revert += ("--accept-data-loss", "--input", backup_path)
        if not IS_CONTROL:
            delete_store(coordinator)
            require(run_command(*revert, "--id-prefix", "pay-")[0] != 0, "a used prefix passed")
            shutil.rmtree(store, ignore_errors=True)
            shutil.copytree(snapshot, store)
        start_processes(cluster, [coordinator])
        signature = sign_until_recorded(cluster, "pay-2")
        backup_path.unlink()
        create_backup(coordinator)
        delete_store(coordinator)
        shutil.copytree(snapshot, store)

        status, output = run_command(*revert)
        if status != 0 and not IS_CONTROL:
            return
        start_processes(cluster, [coordinator])
        answer = cluster.sign("pay-2", "t", b"m")
    check_promise(
        answer.get("signature") == signature,
        f"a session in the input answers {describe_answer(answer)} after status 0: {output!r}",
    )
