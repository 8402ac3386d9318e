"""Expected: a session whose reserved nonce is lost names the node that lost it.

After a leaf's restart, one batch query finds 1,000 losses. With `--control`, it finds 20.
"""

from support.api import count_answers, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import wait_until
from support.processes import get_process, restart_and_wait


def test_batch_query_of_losses_names_only_ancestor():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, 20 if IS_CONTROL else 1000)
        restart_and_wait(cluster, get_process(cluster, "d"))
        cluster.wait_until_signing("t")
        nonce_ids = [body["nonce_id"] for body in bodies]
        require(
            wait_until(lambda: count_states(cluster, nonce_ids).keys() == {"lost"}, 15),
            "a reservation is not lost",
        )
        connection = open_connection(cluster)
        answer_counts = count_answers(
            send_call(connection, "PUT", f"/v1/counterparty-sessions/s{index}", body)
            for index, body in enumerate(bodies)
        )
        check_promise(
            answer_counts.keys() == {"nonce_lost outer/inner/d:nonce_lost"},
            f"the sessions answer {answer_counts}",
        )
