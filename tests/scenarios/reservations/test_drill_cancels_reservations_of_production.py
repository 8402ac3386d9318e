"""Expected: production's reservations stay live, also those that are later than the backup. A
restore that is refused is correct too.

Trigger: an operator rehearses a restore with a copy of the coordinator's directory and four store
witnesses of its own, which does not reach production's, as docs/storage.md requires. The copy
starts, reaches the signers, and gets no call. With `--control` the copy is restored and not
started.
"""

import signal

from support.assertions import IS_CONTROL
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.coordinators import create_second_coordinator, wait_for_pass
from support.recovery import create_backup
from support.store_witnesses import find_store_witnesses, signal_processes, start_processes
from support.tables import Reservations


def test_drill_cancels_reservations_of_production() -> None:
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        backup_path = create_backup(*cluster.find_processes("coordinator"))
        reservations = Reservations(cluster, 50)
        drill = create_second_coordinator(cluster)
        # Their pause stands for a firewall between them and the drill.
        signal_processes(find_store_witnesses(cluster), signal.SIGSTOP)
        status, _ = run_command(
            *("store", "revert", "--config", get_config_path(drill), "--accept-data-loss"),
            *("--input", backup_path, "--id-prefix", "drill-", "--replace-witnesses"),
        )
        signal_processes(find_store_witnesses(cluster), signal.SIGCONT)
        cluster.wait_until_signing("t")
        if status == 0 and not IS_CONTROL:
            start_processes(cluster, [drill])
            wait_for_pass(drill)
        reservations.check_states("live", "after the start of the drill")
        reservations.check_signing(10, "after the start of the drill")
