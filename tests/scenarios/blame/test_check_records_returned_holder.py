"""A silence must not be recorded for a call that is shorter than the child's minimum latency.

The link to `a` has a round trip of 400 ms. `a` is paused for 1.5 s, and has resumed before a
session with a timeout of 150 ms starts. Expected: with a reserved nonce as with a pooled one, a
repeat of the session is signed. With `--control`, `a` is not paused.
"""

import os
import signal
import time

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.link_proxy import LinkProxy
from support.processes import get_process


def test_check_records_returned_holder():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer, proxy = get_process(cluster, "a"), LinkProxy(cluster)
        proxy.route_child(get_process(cluster, "coordinator"), signer, 200)
        time.sleep(3)
        for _ in range(3):
            cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        if not IS_CONTROL:
            os.kill(signer["pid"], signal.SIGSTOP)
            cluster.sign("during-pause", "t", b"m", timeout_ms=1500)
            os.kill(signer["pid"], signal.SIGCONT)
        time.sleep(0.02)
        path = "/v1/counterparty-sessions/s"
        first = send_long_request(cluster, "PUT", path, {**body, "timeout_ms": 150})
        cluster.wait_until_signing("t")
        repeat = send_long_request(cluster, "PUT", path, {**body, "timeout_ms": 4000})
    check_promise(
        describe_answer(repeat) == "signed",
        f"first: {describe_answer(first)}, repeat: {describe_answer(repeat)}",
    )
