"""A device without replica tags has two replicas, and the one without reservations is down. The
holder stalls for less than `heartbeat_timeout_ms`, but beyond a session's deadline.

Expected: the holder is only `late`, so nothing is recorded, and a repeat is signed. With
`--control`, the other replica runs.
"""

import os
import signal
import threading
import time

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, replace_text
from support.devices import replace_with_device
from support.processes import read_metric, reload_process, restart_with_log

HEARTBEAT_TIMEOUT_MS = 4000
STALL_DURATION_S = 2.2


def test_dead_standby_device_fails_late_holder():
    with create_two_signer_cluster("--allow-counterparty", "--signer-replicas", 2) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        holder, standby = cluster.find_processes("signer", "b")
        for device in (holder, standby):
            replace_with_device(cluster, device)
        setting = f'name = "b"\nheartbeat_timeout_ms = {HEARTBEAT_TIMEOUT_MS}\n'
        replace_text(get_config_path(coordinator), 'name = "b"\n', setting)
        require(reload_process(coordinator), "the reload failed")
        cluster.kill_process(standby)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)
        if IS_CONTROL:
            restart_with_log(cluster, standby)
        time.sleep(HEARTBEAT_TIMEOUT_MS / 1000 + 2)
        pattern, link_count = 'nestsig_child_connected.*child="b"', 2 if IS_CONTROL else 1
        is_connected = wait_until(lambda: read_metric(coordinator, pattern) == link_count, 10)
        require(is_connected, f"expected {link_count} open links")

        os.kill(holder["pid"], signal.SIGSTOP)
        resumption = threading.Timer(STALL_DURATION_S, os.kill, (holder["pid"], signal.SIGCONT))
        resumption.start()
        first = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s", body)
        resumption.join()
        time.sleep(1)
        repeat = send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s", body)
    check_promise(
        "signature" in repeat,
        f"the session answers `{describe_answer(first)}`, and then `{describe_answer(repeat)}`",
    )
