"""The group replica that has issued a reservation stops, and its sibling serves the tree. Then a
signer below that group is paused or restarts.

Expected: the session with that nonce names the signer, and a restart makes it `nonce_lost`. With
--control the replica does not stop.
"""

import pytest

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.channels import complete_session, create_completions
from support.cluster import Cluster, write_small_topology
from support.processes import get_process, read_metric, restart_and_wait, suspend_process


def count_reserved_nonces(process):
    return read_metric(process, 'nestsig_issued_nonces.*kind="reserved"')


@pytest.mark.parametrize(
    ("fault", "expected_answer"),
    [
        ("pause", "failed outer/inner/d:timeout"),
        pytest.param("restart", "nonce_lost outer/inner/d:nonce_lost", marks=known_issue),
    ],
)
def test_dead_group_replica_hides_signer_fault(fault, expected_answer):
    with Cluster(write_small_topology(), "--allow-counterparty", "--group-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        [body], signer = create_completions(cluster, 1), get_process(cluster, "d")
        if not IS_CONTROL:
            replicas = cluster.find_processes("group", "outer")
            cluster.kill_process(max(replicas, key=count_reserved_nonces))
            cluster.wait_until_signing("t")
        if fault == "pause":
            suspend_process(signer)
        else:
            restart_and_wait(cluster, signer)
            cluster.wait_until_signing("t")
        answer = describe_answer(complete_session(cluster, "s", body))
    check_promise(answer == expected_answer, f"after a {fault} of d, the session answers {answer}")
