"""A healthy node must not be blamed for its parent's pause.

The signer `c` is paused for 0.3 s and makes one short call late. It then signs sessions again.
Afterwards both replicas of its parent `outer` are paused, and sessions with reserved nonces fail.
They may name `outer`, but not `c`, which has been healthy since before they started. With --control
`c` is never paused.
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
from support.processes import get_process, suspend_process


def test_paused_group_blames_healthy_child():
    with Cluster(write_small_topology(), "--allow-counterparty", "--group-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        bodies = [
            create_completion(reserve_nonce(cluster, f"n{index}"), f"n{index}")
            for index in range(9)
        ]
        signer = get_process(cluster, "c")
        replicas = cluster.find_processes("group", "outer")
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
        for replica in replicas:
            suspend_process(replica)
        results = []
        for index, body in enumerate(bodies):
            results.append(
                start_thread(
                    cluster.send_request, "PUT", f"/v1/counterparty-sessions/s{index}", body
                )
            )
            time.sleep(0.1)
        outcomes = collections.Counter(describe_answer(get_result()) for get_result in results)
    require("signed" not in outcomes, f"{outcomes=}")
    check_promise(
        not any("outer/" in outcome for outcome in outcomes),
        f"outcomes while only `outer` is paused: {dict(outcomes)}",
    )
