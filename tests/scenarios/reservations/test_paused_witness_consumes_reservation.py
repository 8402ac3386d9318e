"""A pause of a witness must lose no reservation.

The witness that the signer `a` uses is paused for 4 s, and the signer has moved to another. A
session with a reserved nonce starts 1 s into the pause. It may wait or be rejected, but a repeat
after the pause must be signed. With --control the session starts after the pause.
"""

import os
import signal
import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise
from support.channels import create_completion, reserve_nonce
from support.cluster import Cluster, write_small_topology
from support.processes import get_process, read_metric


def test_paused_witness_consumes_reservation():
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        body = create_completion(reserve_nonce(cluster, "n"), "n")
        [witness] = [
            p
            for p in cluster.find_processes("witness")
            if read_metric(
                get_process(cluster, "a"), rf'nestsig_signer_witness_active.*witness="{p["name"]}"'
            )
        ]
        os.kill(witness["pid"], signal.SIGSTOP)
        resume_at = time.monotonic() + 4
        cluster.wait_until_signing("t")
        time.sleep(1)
        if not IS_CONTROL:
            cluster.send_request("PUT", "/v1/counterparty-sessions/s", body)
        time.sleep(max(0, resume_at - time.monotonic()))
        os.kill(witness["pid"], signal.SIGCONT)
        time.sleep(2)
        answer = cluster.send_request("PUT", "/v1/counterparty-sessions/s", body)
    check_promise(
        "signature" in answer,
        f"after the pause of {witness['name']}, the session answers: {describe_answer(answer)}",
    )
