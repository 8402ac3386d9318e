"""Expected: the reservations of the first coordinator stay live, since nothing has happened to it,
its store or the signers.

Trigger: two coordinators with one name and audit key use the same signers, each with its own store
and its own store witnesses. The second loses its store, and its operator follows "A lost store".
With `--control` the second coordinator restarts on its store.
"""

from support.assertions import IS_CONTROL, require
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import get_config_path
from support.coordinators import create_second_coordinator, wait_for_pass
from support.processes import stop_process
from support.recovery import create_backup
from support.store_witnesses import start_processes
from support.tables import Reservations


def test_recovery_cancels_reservations_of_other_store() -> None:
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        reservations = Reservations(cluster, 50)
        second = create_second_coordinator(cluster)
        run_setup_command("store", "init", "--config", get_config_path(second))
        start_processes(cluster, [second])
        backup_path = create_backup(second)
        require("signature" in cluster.sign("s", "t", b"m", 1), "the second store signs nothing")
        wait_for_pass(second)
        reservations.check_states("live", "beside the second coordinator")

        stop_process(second)
        if not IS_CONTROL:
            run_setup_command(
                *("store", "revert", "--config", get_config_path(second), "--accept-data-loss"),
                *("--input", backup_path, "--id-prefix", "new-"),
            )
        start_processes(cluster, [second])
        wait_for_pass(second)
        reservations.check_states("live", "after the recovery of the other store")
        reservations.check_signing(10, "after the recovery of the other store")
