"""A session with a released or consumed nonce must not be recorded as `failed`: it is a `conflict`,
and its ID stays unused.

The signer `b` is paused, and 100 sessions with reserved nonces wait for it. Two further sessions
name released nonces: an unused one, and one that a signed session has consumed or a pending one has
bound. After `b` has resumed, their repeats must answer `conflict`. With `--control`, only 2
sessions wait.
"""

import os
import signal
import time

import pytest

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions, watch_signatures
from support.cluster import create_two_signer_cluster
from support.concurrency import start_thread, wait_until
from support.processes import get_process, suspend_process
from support.tcp_proxy import insert_proxies


@pytest.mark.parametrize("first_session", ["signed", "pending"])
def test_verdict_hides_conflict_of_used_nonce(first_session):
    def send_session(session_id, body):
        return send_long_request(cluster, "PUT", f"/v1/counterparty-sessions/{session_id}", body)

    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [proxy] = insert_proxies(get_process(cluster, "coordinator"), "b")
        cluster.wait_until_signing("t")
        released_body, consumed_body, short_body, *bodies = create_completions(
            cluster, 4 if IS_CONTROL else 102
        )
        has_signed = watch_signatures(get_process(cluster, "a"))
        # With a delay, `b` is paused before the signing request arrives.
        proxy.one_way_delay_s = 0.3 if first_session == "pending" else 0
        join_first = start_thread(send_session, "first", consumed_body)
        if first_session == "signed":
            join_first()
        require(wait_until(has_signed, 5, interval_s=0.005), "`a` has not signed")
        suspend_process(get_process(cluster, "b"))
        proxy.one_way_delay_s = 0
        # This session expires first, which yields a verdict on `b`.
        joiners = [join_first, start_thread(send_session, "short", short_body)]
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
        expected_states = ["released", "consumed" if first_session == "signed" else "released"]
        require(states == expected_states, f"the releases answer {states}")
        sessions = {"with-released": released_body, "with-consumed": consumed_body}
        for join in [
            start_thread(send_session, *session) for session in sessions.items()
        ] + joiners:
            join()
        is_signed = "signature" in join_first()
        require(is_signed == (first_session == "signed"), f"the first session has {is_signed=}")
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
