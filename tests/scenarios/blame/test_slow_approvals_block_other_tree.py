"""Flows (client, tree, kind of call) take turns (docs/architecture.md, Overload), and an approver
may take up to 60 s (docs/policy.md). While 40 requests of one client wait for such a decision,
another client's sessions on another tree, which the approver allows at once, must be signed. No
node is busy.

Trigger: the approver takes 8 s for the 40 requests. In the control it decides at once.
"""

import secrets
import threading
import time

from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise
from support.bench import count_outcomes, finish_bench, start_bench
from support.cluster import Cluster, write_topology
from support.identities import add_client
from support.processes import set_policy
from support.protobuf import encode_field, send_batches


def approve_request(fields):
    if fields.get(7) == b"manual" and not IS_CONTROL:
        time.sleep(8)
    return True


def test_slow_approvals_block_other_tree():
    with Cluster(
        write_topology(["a", "b", "c"], {}, {"treasury": ["a", "b"], "channels": ["a", "c"]})
    ) as cluster:
        server, policy = start_approver(cluster, approve_request, 600)
        set_policy(cluster.find_processes("signer", "a")[0], policy + "\ntimeout_ms = 60000")
        directory, results = add_client(cluster, "treasury").parent, []
        fields = encode_field(2, b"treasury") + encode_field(7, 30000) + encode_field(8, b"manual")
        # The first period follows idleness, and the second one follows slow replies.
        for _ in range(2):
            slow_calls = [
                (4, encode_field(1, secrets.token_hex(8).encode()) + fields) for _ in range(40)
            ]
            thread = threading.Thread(target=send_batches, args=(cluster, [slow_calls], directory))
            thread.start()
            time.sleep(0.5)
            results.append(count_outcomes(finish_bench(start_bench(cluster, "channels", 20, 5))))
            thread.join()
        server.stop(0)
    check_promise(
        not any(set(result) != {"signed"} for result in results),
        f"the other client's sessions: {results}",
    )
