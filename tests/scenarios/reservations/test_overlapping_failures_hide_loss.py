"""Two of a signer's three replicas lose their tables together, by their own or their witnesses'
restarts.

Expected: the third replica reports lost redundancy, and still issues reservations. The earlier
ones end `lost`, their sessions name the signer, the epoch changes and the loss is counted. A new
table forms without a command. With `--control`, the failures do not overlap, and nothing is lost.
"""

import pytest

from support.assertions import IS_CONTROL, check_promise
from support.channels import get_epoch
from support.processes import read_metric, restart_with_log
from support.tables import (
    Reservations,
    create_table_cluster,
    get_first_witness,
    wait_for_members,
    wait_until_ready,
)

COUNT = 40


@pytest.mark.parametrize("second_role", ["signer", "witness"])
def test_overlapping_failures_hide_loss(second_role: str) -> None:
    with create_table_cluster() as cluster:
        first, second, third = replicas = cluster.find_processes("signer", "b")
        targets = [first, second if second_role == "signer" else get_first_witness(cluster, second)]
        reservations, epoch = Reservations(cluster, COUNT), get_epoch(cluster, "t")
        if IS_CONTROL:
            for target in targets:
                cluster.kill_process(target)
                restart_with_log(cluster, target)
                wait_until_ready(cluster.info["processes"])
            return reservations.check_states("live", "after successive failures")

        for target in targets:
            cluster.kill_process(target)
        wait_for_members([third], 1)
        Reservations(cluster, 5).check_signing(5, "with one replica")
        for target in targets:
            restart_with_log(cluster, target)
        wait_until_ready(cluster.info["processes"])
        wait_for_members(replicas)

        check_promise(get_epoch(cluster, "t") != epoch, "the epoch has not changed")
        lost_count = read_metric(third, "nestsig_signer_lost_reservations_total")
        check_promise(lost_count >= COUNT, f"the third replica counts {lost_count} losses")
        error = reservations.start_session()().get("error", {})
        paths = [culprit["path"] for culprit in error.get("culprits", [])]
        check_promise(error.get("code") == "nonce_lost" and paths == [["g", "b"]], f"{error=}")
        reservations.check_states("lost", "after overlapping failures")

        reservations = Reservations(cluster, 10)
        cluster.kill_process(third)
        reservations.check_signing(10, "with the new table")
