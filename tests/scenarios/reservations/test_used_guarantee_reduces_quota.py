"""A signer must hold `nonces.reserved` reservations when all of its trees use equal parts of that
quota.

One client reserves in turn for 10 trees that share the signer `a`, so every tree has used its
guarantee. At least 99% of the quota must succeed. With `--control`, there is one tree.
"""

from support.api import count_answers, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_topology
from support.processes import get_process, read_metric

QUOTA, TREE_COUNT = 1600, 1 if IS_CONTROL else 10


def test_used_guarantee_reduces_quota():
    trees = {f"t{index}": ["a", f"s{index}"] for index in range(TREE_COUNT)}
    topology = write_topology(["a", *(children[1] for children in trees.values())], {}, trees)
    with Cluster(topology, "--allow-counterparty", "--reserved-nonces", QUOTA) as cluster:
        for tree in trees:
            cluster.wait_until_signing(tree)
        connection, answers = open_connection(cluster), []
        for index in range(QUOTA):
            answers.append(
                send_call(
                    connection,
                    "PUT",
                    f"/v1/nonces/n{index}",
                    {"tree": f"t{index % TREE_COUNT}", "channel": 1},
                )
            )
            if all("error" in answer for answer in answers[-TREE_COUNT:]):
                break
        held_count = read_metric(
            get_process(cluster, "a"), r'nestsig_issued_nonces\{.*kind="reserved"'
        )
        check_promise(
            held_count >= 0.99 * QUOTA,
            f"with {TREE_COUNT} trees, a holds {held_count:.0f} of {QUOTA}; the last call of "
            f"each tree answers {count_answers(answers[-TREE_COUNT:])}",
        )
