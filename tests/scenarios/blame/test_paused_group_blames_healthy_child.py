"""A healthy node must not be blamed for its parent's pause.

The signer `c` is paused for 0.3 s and makes one short call late. It then signs sessions again.
Afterwards the first replica of its parent `outer` is paused, and sessions with nonces that this
replica holds fail. They may name `outer`, but not `c`, which has been healthy since before they
started. With --control `c` is never paused.
"""

import collections
import os
import signal
import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread
from support.processes import get_process, read_metric, suspend_process


def test_paused_group_blames_healthy_child():
    with Cluster(write_small_topology(), "--allow-counterparty", "--group-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        bodies = [
            create_completion(reserve_nonce(cluster, f"n{index}"), f"n{index}")
            for index in range(9)
        ]
        signer = get_process(cluster, "c")
        group = max(
            cluster.find_processes("group", "outer"),
            key=lambda p: read_metric(p, r'nestsig_issued_nonces.*kind="reserved"'),
        )
        if not IS_CONTROL:
            suspend_process(signer)
            print(
                "while c is paused:",
                describe_answer(cluster.sign("short", "t", b"", timeout_ms=400)),
            )
            os.kill(signer["pid"], signal.SIGCONT)
        for index in range(5):
            require(
                "signature" in cluster.sign(f"recovered-{index}", "t", b""),
                "the tree did not sign after c resumed",
            )
            time.sleep(0.05)
        suspend_process(group)
        results = []
        for index, body in enumerate(bodies):
            results.append(
                start_thread(
                    cluster.send_request, "PUT", f"/v1/counterparty-sessions/s{index}", body
                )
            )
            time.sleep(0.1)
        outcomes = collections.Counter(describe_answer(get_result()) for get_result in results)
        os.kill(group["pid"], signal.SIGCONT)
    check_promise(
        not any("outer/" in outcome for outcome in outcomes),
        f"outcomes while only a replica of `outer` is paused: {dict(outcomes)}",
    )
