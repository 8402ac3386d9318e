"""Expected: a pause of 4 s of examples/python-signer amid a burst of sessions loses no reserved
nonce. Each session is repeated until its answer is final, and after `failed` under a new ID.

With `--control`, the paused signer is nestsig's own.
"""

import os
import signal
import time

import pytest

from support.api import count_answers, get_error_code
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.channels import complete_session, create_completions
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread
from support.devices import replace_with_device
from support.processes import get_process, suspend_process

ROUND_COUNT = 4
SESSION_COUNT = 30
PAUSE_S = 4


@known_issue
@pytest.mark.parametrize("position", ["top", "nested"])
def test_paused_device_loses_reserved_nonce(position):
    groups, children = ({}, list("abc")) if position == "top" else ({"g": ["a", "c"]}, ["g", "b"])
    topology = write_topology(list("abc"), groups, {"t": children})
    with Cluster(topology, "--allow-counterparty") as cluster:
        device = get_process(cluster, "a")
        if not IS_CONTROL:
            replace_with_device(cluster, device)
        cluster.wait_until_signing("t")
        bodies, answers = create_completions(cluster, ROUND_COUNT * SESSION_COUNT), []

        def complete_nonce(body):
            for index in range(10):
                answer = complete_session(cluster, f"{body['nonce_id']}-{index}", body)
                if get_error_code(answer) != "failed":
                    return answer
                time.sleep(1)

        for offset in range(0, len(bodies), SESSION_COUNT):
            results = [start_thread(complete_nonce, b) for b in bodies[offset:][:SESSION_COUNT]]
            time.sleep(0.02)
            suspend_process(device)
            time.sleep(PAUSE_S)
            os.kill(device["pid"], signal.SIGCONT)
            answers += [get_result() for get_result in results]
            cluster.wait_until_signing("t")
        check_promise(all("signature" in answer for answer in answers), count_answers(answers))
