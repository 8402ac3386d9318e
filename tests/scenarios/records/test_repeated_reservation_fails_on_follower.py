"""Repeating a confirmed reservation must return it on every coordinator, and never `failed` ("no
nonce was reserved").

Each reservation takes the signers' last free nonce, so a further round cannot succeed. It is
confirmed by one member of the replicated store, and then repeated at once on another. No fault
occurs. With `--control`, the repeat follows after 300 ms.
"""

import collections
import time

from support.api import get_error_code, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonces
from support.cluster import create_two_signer_cluster

QUOTA, ROUND_COUNT = 16, 30


def test_repeated_reservation_fails_on_follower():
    with create_two_signer_cluster(
        "--allow-counterparty", "--coordinators", 3, "--reserved-nonces", QUOTA
    ) as cluster:
        cluster.wait_until_signing("t")
        reserve_nonces(cluster, "t", [f"idle-{index}" for index in range(QUOTA - 1)])
        connections, outcomes = (
            [open_connection(cluster, index) for index in range(3)],
            collections.Counter(),
        )
        for connection in connections:
            send_call(connection, "GET", "/v1/ping")
        for index in range(ROUND_COUNT):
            path, body = f"/v1/nonces/n{index}", {"tree": "t", "channel": 1}
            first = send_call(connections[index % 3], "PUT", path, body)
            require("public_nonce" in first, f"{first}")
            time.sleep(0.3 if IS_CONTROL else 0)
            second = send_call(connections[(index + 1) % 3], "PUT", path, body)
            outcomes[
                "same"
                if second == first
                else f"{get_error_code(second)}: {second.get('error', {}).get('message')}"
            ] += 1
            send_call(connections[0], "DELETE", path)
            time.sleep(0.1)
        check_promise(
            not any(outcome.startswith(("failed", "None")) for outcome in outcomes),
            f"{ROUND_COUNT} repeats of a confirmed reservation: {dict(outcomes)}",
        )
