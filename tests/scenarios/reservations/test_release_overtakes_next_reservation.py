"""A confirmed reservation must stay live on a cluster without faults.

Each nonce ID is released while it has no record (`not_found`), and is reserved as soon as that
answer arrives. The earlier release must not discard the later reservation. Refusing to reserve a
released ID is correct too. With --control there is no release.
"""

import time

from support.api import count_answers, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_small_topology


def test_release_overtakes_next_reservation():
    with Cluster(write_small_topology(), "--allow-counterparty", "--group-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        connection, reserved_paths = open_connection(cluster), []
        for path in (f"/v1/nonces/commitment-{index}" for index in range(20)):
            if not IS_CONTROL:
                send_call(connection, "DELETE", path)
            reserved_paths += (
                [path]
                if "public_nonce" in send_call(connection, "PUT", path, {"tree": "t", "channel": 1})
                else []
            )
            time.sleep(0.1)
        require(reserved_paths or not IS_CONTROL, "no nonce was reserved")
        time.sleep(1)
        states = count_answers(send_call(connection, "GET", path) for path in reserved_paths)
    check_promise(
        not states.keys() - {"live"},
        f"states of {len(reserved_paths)} confirmed reservations, without any fault: {states}",
    )
