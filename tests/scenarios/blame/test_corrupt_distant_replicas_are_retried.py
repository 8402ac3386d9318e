"""A signer whose replicas all send invalid partial signatures must be recorded as the culprit,
without a series of retries.

Both replicas of the leaf `c` corrupt every partial signature, and the link to its group `outer` has
a round trip of 150 ms. Each of three sessions with a timeout of 10 s must answer `failed` with
`outer/c: invalid_partial_signature`, after at most 6 attempts. With --control the round trip is 20
ms. The script needs the `fault-injection` build.
"""

import asyncio
import time

from support.api import count_answers, describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric


def test_corrupt_distant_replicas_are_retried():
    with Cluster(write_small_topology(), "--signer-replicas", 2) as cluster:
        proxy, coordinator, results = LinkProxy(cluster), get_process(cluster, "coordinator"), []
        proxy.route_child(coordinator, get_process(cluster, "outer"), 10 if IS_CONTROL else 75)
        time.sleep(2)
        cluster.wait_until_signing("t")
        warm_up = count_answers(
            asyncio.run(
                send_at_rate(create_clients(cluster)[0], 50, create_sessions("warm-up-", 100))
            )
        )
        require(set(warm_up) == {"signed"}, f"{warm_up}")
        cluster.inject_fault("c", "corrupt", "--probability", 1)
        for _, path, body in create_sessions("s", 3, timeout_ms=10000):
            attempt_count = read_metric(coordinator, "nestsig_attempts_total")
            outcome = describe_answer(send_long_request(cluster, "PUT", path, body))
            results.append(
                (outcome, int(read_metric(coordinator, "nestsig_attempts_total") - attempt_count))
            )
    check_promise(
        not any(
            (
                outcome != "failed outer/c:invalid_partial_signature" or attempt_count > 6
                for outcome, attempt_count in results
            )
        ),
        f"outcome and attempts of each session: {results}",
    )
