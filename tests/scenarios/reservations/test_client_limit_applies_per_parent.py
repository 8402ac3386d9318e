"""One client must leave part of a signer's quota to another, also if it reaches that signer through
two parents.

The signer `a` is a child of the coordinator in the tree `t`, and of the group `g` in `u`. One
client reserves in both trees until it is refused. Another must then get at least 1/32 of the quota
in `t`, half of the documented 1/16. With `--control`, the first client uses only `t`.
"""

import secrets

from support.api import describe_answer, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_topology
from support.identities import add_client, load_tls_context

QUOTA = 1600


def reserve_until_refused(connection, tree):
    """Return the number of reservations, and the answer that followed them."""
    for count in range(QUOTA + 1):
        answer = send_call(
            connection, "PUT", f"/v1/nonces/{secrets.token_hex(8)}", {"tree": tree, "channel": 1}
        )
        if "error" in answer:
            return count, describe_answer(answer)


def test_client_limit_applies_per_parent():
    topology = write_topology(
        ["a", "b", "c", "d"], {"g": ["a", "c"]}, {"t": ["a", "b"], "u": ["g", "d"]}
    )
    with Cluster(topology, "--allow-counterparty", "--reserved-nonces", QUOTA) as cluster:
        second_tls = load_tls_context(add_client(cluster, "second").parent)
        for tree in "tu":
            cluster.wait_until_signing(tree)
        first_counts = {
            tree: reserve_until_refused(open_connection(cluster), tree)[0]
            for tree in ("t" if IS_CONTROL else "tu")
        }
        second_count, refusal = reserve_until_refused(open_connection(cluster, tls=second_tls), "t")
        check_promise(
            second_count >= QUOTA // 32,
            f"of a quota of {QUOTA}, the first client reserves {first_counts}; the second "
            f"reserves {second_count} in t, then {refusal}",
        )
