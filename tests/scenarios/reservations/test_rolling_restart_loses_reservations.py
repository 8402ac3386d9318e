"""Every process restarts, one at a time, as in docs/operations.md, Upgrades. Each signer has three
replicas that share its reservations.

Expected: `cordon` succeeds, each process becomes ready, sessions are signed after each restart, and
no reservation is lost. With `--control`, nothing restarts.
"""

from support.assertions import IS_CONTROL, check_promise
from support.processes import restart_with_log, stop_process
from support.tables import (
    Reservations,
    create_table_cluster,
    get_first_witness,
    run_cordon,
    wait_until_ready,
)


def test_rolling_restart_loses_reservations() -> None:
    with create_table_cluster("--coordinators", 3) as cluster:
        reservations, signers = Reservations(cluster, 200), cluster.find_processes("signer")
        for process in cluster.info["processes"]:
            name = f"{process['name']}.{process['replica']}"
            replicas = [s for s in signers if process in (s, get_first_witness(cluster, s))]
            if replicas:
                status, output = run_cordon(*replicas)
                check_promise(status == 0 and "loses" not in output, f"before {name}: {output}")
            if not IS_CONTROL:
                stop_process(process)
                restart_with_log(cluster, process)
            wait_until_ready([process, *replicas])
            if replicas:
                status, output = run_cordon(*replicas, command="uncordon")
                check_promise(status == 0, output)
            reservations.check_signing(2, f"after the restart of {name}")
        reservations.check_states("live", "after all restarts")
        reservations.check_signing(50, "after all restarts")
