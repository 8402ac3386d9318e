"""A request that waits for an approver's decision must not fail another tree's sessions or lose its
reserved nonces.

The signer `a` serves the trees `t` and `u`. Its approver has 200 workers and `timeout_ms = 10000`.
It approves the requests of `t` at once, and does not decide on those of `u`. `u` gets two sessions
with reserved nonces, at 0 s and 10.5 s. From 11 s, `t` gets 2 sessions with a reserved nonce and 2
ordinary sessions per second. All of those must be signed. With --control, the first session of `u`
is omitted.
"""

import asyncio
import threading

from support.api import count_answers
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completion, create_completions, reserve_nonce
from support.cluster import Cluster, write_topology
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process, set_policy

SESSION_COUNT = 16


async def run_load(cluster, slow_bodies, bodies):
    [client] = create_clients(cluster)
    slow_calls = []
    for index, delay_s in list(enumerate([10.5, 0.5]))[IS_CONTROL:]:
        slow_calls.append(
            asyncio.create_task(
                client.send_call("PUT", f"/v1/counterparty-sessions/u{index}", slow_bodies[index])
            )
        )
        await asyncio.sleep(delay_s)
    requests = [
        ("PUT", f"/v1/counterparty-sessions/c{index}", body) for index, body in enumerate(bodies)
    ]
    ordinary, *_ = await asyncio.gather(
        send_at_rate(client, 2, create_sessions("t", SESSION_COUNT)),
        send_at_rate(client, 2, requests),
        *slow_calls,
    )
    return map(count_answers, (ordinary, await send_at_rate(client, 50, requests)))


def test_timed_out_approvals_block_other_tree():
    is_finished, slow_messages = threading.Event(), set()

    def approve_request(fields):
        if fields[6].hex() in slow_messages:
            is_finished.wait(40)
        return True

    with Cluster(
        write_topology(list("abc"), {}, {"t": ["a", "b"], "u": ["a", "c"]}), "--allow-counterparty"
    ) as cluster:
        server, policy = start_approver(cluster, approve_request, thread_count=200)
        set_policy(get_process(cluster, "a"), policy + "\ntimeout_ms = 10000")
        cluster.wait_until_signing("t")
        slow_bodies = [
            {
                **create_completion(
                    reserve_nonce(cluster, nonce_id, tree="u"), nonce_id, timeout_ms=20000
                ),
                "tree": "u",
            }
            for nonce_id in ("u0", "u1")
        ]
        slow_messages.update(body["message"] for body in slow_bodies)
        ordinary, repeated = asyncio.run(
            run_load(cluster, slow_bodies, create_completions(cluster, SESSION_COUNT))
        )
        is_finished.set()
        server.stop(0)
    check_promise(
        set(ordinary) | set(repeated) == {"signed"},
        f"tree t: ordinary sessions {ordinary}; repeats of those with a reserved nonce {repeated}",
    )
