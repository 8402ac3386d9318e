"""Invalid data is a verdict: without a working replica, a session that a replica corrupts must be
recorded as failed.

Needs the feature `fault-injection`. Replica 0 of `a` corrupts every partial signature, and replica
1 is paused. Each session must be recorded with the culprit `a`. With --control replica 1 is killed
instead.
"""

import asyncio

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise
from support.cluster import Cluster, write_small_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process, suspend_process


def test_corrupt_replica_with_paused_sibling():
    with Cluster(write_small_topology(), "--signer-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        cluster.inject_fault("a", "--replica", 0, "corrupt", "--probability", 1)
        sibling = get_process(cluster, "a", 1)
        cluster.kill_process(sibling) if IS_CONTROL else suspend_process(sibling)
        outcomes = count_answers(
            asyncio.run(send_at_rate(create_clients(cluster)[0], 20, create_sessions("s", 40)))
        )
    check_promise(
        not any(not outcome.startswith("failed a:") for outcome in outcomes),
        f"outcomes of 40 sessions: {outcomes}",
    )
