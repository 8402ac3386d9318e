"""Sessions that start after an approver's stall has ended must be signed, and lose no reserved
nonce.

The approver of `a` has 1,000 workers and approves every request in 600 ms, within its `timeout_ms =
1000`. A client sends 60 sessions with a reserved nonce and one ordinary session per second, which
is 4% of that capacity. The approver stalls once for 5 s. Every session that starts 1 to 9 s after
the stall has ended must be signed. With --control, the approver does not stall.
"""

import asyncio
import threading
import time

from support.api import count_answers
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.http2 import create_clients, create_sessions, send_at_rate
from support.processes import get_process, set_policy

ORDINARY_RATE, RESERVED_RATE, STALL_START_S, STALL_END_S, DURATION_S = 1, 60, 3, 8, 17


def test_approver_stall_outlasts_recovery():
    is_responsive = threading.Event()
    is_responsive.set()

    def approve_request(_):
        time.sleep(0.6)
        return is_responsive.wait(10)

    async def run_load(cluster, bodies):
        [client] = create_clients(cluster)
        if not IS_CONTROL:
            asyncio.get_running_loop().call_later(STALL_START_S, is_responsive.clear)
            asyncio.get_running_loop().call_later(STALL_END_S, is_responsive.set)
        requests = [
            ("PUT", f"/v1/counterparty-sessions/c{index}", body)
            for index, body in enumerate(bodies)
        ]
        ordinary, _ = await asyncio.gather(
            send_at_rate(client, ORDINARY_RATE, create_sessions("s", ORDINARY_RATE * DURATION_S)),
            send_at_rate(client, RESERVED_RATE, requests),
        )
        repeated = await send_at_rate(
            client, RESERVED_RATE, requests[RESERVED_RATE * (STALL_END_S + 1) :]
        )
        print(
            "signed ordinary sessions per second:",
            [
                sum("signature" in answer for answer in ordinary[offset : offset + ORDINARY_RATE])
                for offset in range(0, len(ordinary), ORDINARY_RATE)
            ],
        )
        return count_answers(ordinary[ORDINARY_RATE * (STALL_END_S + 1) :]), count_answers(repeated)

    with create_two_signer_cluster("--allow-counterparty") as cluster:
        server, policy = start_approver(cluster, approve_request, thread_count=1000)
        set_policy(get_process(cluster, "a"), policy + "\ntimeout_ms = 1000")
        cluster.wait_until_signing("t")
        ordinary, repeated = asyncio.run(
            run_load(cluster, create_completions(cluster, RESERVED_RATE * DURATION_S))
        )
        server.stop(0)
    check_promise(
        ordinary.get("signed", 0) >= 0.95 * sum(ordinary.values()) and set(repeated) == {"signed"},
        f"started 1 to 9 s after the stall: ordinary sessions {ordinary}; "
        f"repeats of those with a reserved nonce {repeated}",
    )
