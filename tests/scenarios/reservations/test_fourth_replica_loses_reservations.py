"""`dev up` runs four replicas of each signer, and each of one signer's restarts in turn.

Expected: the fourth holds no reservation, also while it is the only one that is not cordoned, and
none is lost. With `--control`, nothing restarts.
"""

from support.assertions import IS_CONTROL, check_promise
from support.channels import count_reserved_nonces, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.processes import restart_with_log
from support.tables import Reservations, run_cordon, wait_until_ready


def test_fourth_replica_loses_reservations() -> None:
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 4) as cluster:
        replicas, batches = cluster.find_processes("signer", "a"), [Reservations(cluster, 40)]
        run_cordon(*replicas[:3], options=("--timeout-s", 0))
        answer = reserve_nonce(cluster, "refused")
        check_promise("error" in answer and not count_reserved_nonces(replicas[3]), f"{answer=}")
        run_cordon(*replicas[:3], command="uncordon")
        for replica in [] if IS_CONTROL else replicas:
            cluster.kill_process(replica)
            batches[0].check_signing(5, f"without replica {replica['replica']}")
            batches.append(Reservations(cluster, 5))
            restart_with_log(cluster, replica)
            wait_until_ready(replicas)
        for reservations in batches:
            reservations.check_states("live", "after all restarts")
            reservations.check_signing(5, "after all restarts")
