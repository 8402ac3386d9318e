"""A session whose reserved nonce is lost must name the node that lost it, also if a query has found
the loss first.

With --control there is no query.
"""

from support.api import describe_answer, get_culprit_paths
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.processes import get_process, restart_with_log


def test_lost_reservation_names_only_ancestor():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        [body], signer = create_completions(cluster, 1), get_process(cluster, "d")
        cluster.kill_process(signer)
        restart_with_log(cluster, signer)
        cluster.wait_until_signing("t")
        if not IS_CONTROL:
            require(
                cluster.send_request("GET", "/v1/nonces/n0").get("state") == "lost",
                "the reservation is not lost",
            )
        answer = cluster.send_request("PUT", "/v1/counterparty-sessions/s", body)
    check_promise(
        get_culprit_paths(answer) == [["outer", "inner", "d"]],
        f"after a restart of outer/inner/d, the session answers: {describe_answer(answer)}",
    )
