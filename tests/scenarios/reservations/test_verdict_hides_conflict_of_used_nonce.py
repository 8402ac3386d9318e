"""A session with a released or consumed nonce must not be recorded as `failed`: it is a `conflict`,
and its ID stays unused.

The signer `b` is paused, and 100 sessions with reserved nonces wait for it. Two further
sessions name a released nonce and one that another session has consumed. After `b` has resumed,
their repeats must answer `conflict`. With `--control`, only 2 sessions wait.
"""

import os
import signal
import time

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread
from support.processes import get_process


def test_verdict_hides_conflict_of_used_nonce():
    def send_session(session_id, body):
        return send_long_request(cluster, "PUT", f"/v1/counterparty-sessions/{session_id}", body)

    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        released_body, consumed_body, short_body, *bodies = create_completions(
            cluster, 4 if IS_CONTROL else 102
        )
        first = send_session("first", consumed_body)
        require("signature" in first, f"the first session answers {describe_answer(first)}")
        os.kill(get_process(cluster, "b")["pid"], signal.SIGSTOP)
        # This session expires first, which yields a verdict on `b`.
        joiners = [start_thread(send_session, "short", short_body)]
        time.sleep(0.2)
        joiners += [
            start_thread(send_session, f"s{index}", {**body, "timeout_ms": 5000})
            for index, body in enumerate(bodies)
        ]
        time.sleep(0.5)
        states = [
            cluster.send_request("DELETE", f"/v1/nonces/{body['nonce_id']}").get("state")
            for body in (released_body, consumed_body)
        ]
        require(states == ["released", "consumed"], f"the releases answer {states}")
        sessions = {"with-released": released_body, "with-consumed": consumed_body}
        for join in [
            start_thread(send_session, *session) for session in sessions.items()
        ] + joiners:
            join()
        os.kill(get_process(cluster, "b")["pid"], signal.SIGCONT)
        cluster.wait_until_signing("t")
        answers = {
            session_id: describe_answer(send_session(session_id, body))
            for session_id, body in sessions.items()
        }
        check_promise(
            set(answers.values()) == {"conflict"},
            f"after b has resumed, the repeats answer {answers}",
        )
