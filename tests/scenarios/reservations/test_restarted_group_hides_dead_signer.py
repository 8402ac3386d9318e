"""A group restarts after a reservation, and later a signer below it stops.

Expected: the session with that nonce fails and names the signer, also if no session with fresh
nonces has found it silent. With --control the group does not restart.
"""

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.processes import get_process, restart_and_wait

EXPECTED_ANSWER = "failed outer/inner/d:timeout"


def test_restarted_group_hides_dead_signer():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        if not IS_CONTROL:
            restart_and_wait(cluster, get_process(cluster, "outer"))
            cluster.wait_until_signing("t")
        cluster.kill_process(get_process(cluster, "d"))
        path = "/v1/counterparty-sessions/s"
        answers = [describe_answer(cluster.send_request("PUT", path, body)) for _ in range(3)]
    check_promise(answers[-1] == EXPECTED_ANSWER, f"without d, the session answers {answers}")
