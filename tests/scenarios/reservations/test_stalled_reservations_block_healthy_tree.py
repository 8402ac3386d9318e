"""Reservations that wait for a dead leaf must not block those of a tree without that leaf.

Eight trees contain the leaves `a` and `x`, and the healthy tree `t` contains `a` and `b`. `x` is
killed, and a client asks for one batch of 1,000 reservations in each of the eight in turn, with a
timeout of 20 s. Meanwhile, ten reservations in `t` must succeed. With --control `x` is killed too,
but no batch is sent.
"""

import itertools
import time

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions, reserve_nonce
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread
from support.processes import get_process

SUBSETS = [subset for size in range(4) for subset in itertools.combinations("bcd", size)]
TREES = {f"u{index}": ["a", "x", *subset] for index, subset in enumerate(SUBSETS)}


def test_stalled_reservations_block_healthy_tree():
    with Cluster(
        write_topology(list("abcdx"), {}, {"t": ["a", "b"], **TREES}), "--allow-counterparty"
    ) as cluster:
        create_completions(cluster, 10)
        cluster.kill_process(get_process(cluster, "x"))
        batches = [
            {
                "nonces": [
                    {"nonce_id": f"{tree}-{index}", "tree": tree, "channel": 1}
                    for index in range(1000)
                ],
                "timeout_ms": 20000,
            }
            for tree in (() if IS_CONTROL else TREES)
        ]
        batch_results = []
        for batch in batches:
            batch_results.append(
                start_thread(send_long_request, cluster, "POST", "/v1/nonce-batches/reserve", batch)
            )
            time.sleep(0.4)
        results = [start_thread(reserve_nonce, cluster, f"healthy-{index}") for index in range(10)]
        counts = count_answers(get_result() for get_result in results)
        print(
            "trees with x:",
            count_answers(
                answer for get_result in batch_results for answer in get_result()["results"]
            ),
        )
    print("tree t:", counts)
    check_promise(set(counts) == {"ok"}, f"{counts=}")
