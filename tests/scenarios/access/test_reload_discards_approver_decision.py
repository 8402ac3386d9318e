"""Fault: SIGHUP, even with an unchanged file, discards the approver calls in progress and starts
new ones.

Expected (docs/policy.md): the signer takes the first decision, calls at most three times per
request, and loses no nonce to SIGHUP. Triggers, each with a reserved nonce, which allows one
attempt: SIGHUP while the approver works on (1) a denial that it sends before it approves a later
call; (2) an approval, five times; (3) an approval that takes 1.2 s of a 2 s timeout. `--control`
sends no SIGHUP.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.api import describe_answer, open_connection, send_call
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import build_completion, reserve_nonces
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import reload_process, set_policy


def test_reload_discards_approver_decision():
    call_times = []

    def decide_request(_fields):
        call_times.append(received_at := time.monotonic())
        is_approved = received_at - call_times[0] >= denial_period_s
        time.sleep(decision_delay_s)
        return is_approved

    def run_session(name, timeout_ms, reload_delays_s):
        body, _ = build_completion("t", 1, name, reservations[name], timeout_ms=timeout_ms)
        call_times.clear()
        answer = ThreadPoolExecutor(1).submit(
            send_call, open_connection(cluster), "PUT", f"/v1/counterparty-sessions/{name}", body
        )
        require(wait_until(lambda: call_times, 5), "the approver got no call")
        for delay_s in [] if IS_CONTROL else reload_delays_s:
            time.sleep(delay_s)
            require(reload_process(signer), "the reload failed")
        description = describe_answer(answer.result())
        time.sleep(2.5)
        return description

    problems = []
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [signer] = cluster.find_processes("signer", "a")
        cluster.wait_until_signing("t")
        server, policy = start_approver(cluster, decide_request, 64)
        set_policy(signer, policy + "\ntimeout_ms = 5000")
        reservations = reserve_nonces(cluster, "t", ["denied", "counted", "slow"])

        denial_period_s, decision_delay_s = 0.9, 1.5
        if (answer := run_session("denied", 10_000, [1])) != "failed a:refused":
            problems.append(f"a request whose first decision was a denial answered `{answer}`")
        denial_period_s = 0
        run_session("counted", 10_000, [0.2] * 5)
        if len(call_times) > 3:
            problems.append(f"one request caused {len(call_times)} calls")
        decision_delay_s = 1.2
        if (answer := run_session("slow", 2000, [0.8])) != "signed":
            problems.append(f"a request that was approved in time answered `{answer}`")
        server.stop(0)
    check_promise(not problems, f"after SIGHUP with an unchanged file, {'; '.join(problems)}")
