"""Fault: the coordinator's system time steps forward by 6 s, or it is paused as long, while
attempts with reserved nonces are in flight.

Expected: all sessions are signed, since no signer restarts and the calls' timeout is 20 s.
With `--control`, the step or pause has 4 s.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions, watch_signatures
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.concurrency import start_thread, wait_until
from support.processes import get_process, read_metric, restart_with

SESSION_COUNT = 10
JUMP_S = 4 if IS_CONTROL else 6


@pytest.mark.parametrize("fault", ["clock_step", "pause"])
def test_clock_step_loses_reserved_nonces(fault):
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        jump_file = Path(cluster.directory.name) / "jump"
        if fault == "clock_step":
            environment = {
                "LD_PRELOAD": str(compile_preload("clock_jump")),
                "CLOCK_JUMP_FILE": str(jump_file),
                "CLOCK_JUMP_S": str(JUMP_S),
            }
            restart_with(cluster, coordinator, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, SESSION_COUNT, timeout_ms=20_000)
        # The delay only widens the interval in which an attempt is in flight.
        cluster.inject_fault("a", "slow", "--probability", "1", "--delay-ms", "700")

        def sign_session(index):
            path = f"/v1/counterparty-sessions/s{index}"
            try:
                return send_long_request(cluster, "PUT", path, bodies[index])
            except OSError:
                return send_long_request(cluster, "PUT", path, bodies[index])

        has_signed = watch_signatures(get_process(cluster, "b"), count=SESSION_COUNT)
        calls = [start_thread(sign_session, index) for index in range(SESSION_COUNT)]
        require(wait_until(has_signed, 5), "no attempt was sent")
        if fault == "clock_step":
            jump_file.touch()
        else:
            os.kill(coordinator["pid"], signal.SIGSTOP)
            time.sleep(JUMP_S)
            os.kill(coordinator["pid"], signal.SIGCONT)
        outcomes = count_answers(get_answer() for get_answer in calls)
        reload_count = read_metric(coordinator, "nestsig_config_reloads_total")
    check_promise(IS_CONTROL or reload_count > 0, "the coordinator did not reload its files")
    check_promise(outcomes == {"signed": SESSION_COUNT}, f"expected signatures, got {outcomes}")
