"""`a` crashes during the first attempt of a session, and returns at once. For the rest of the
session's time, the approver of `b` is down.

Expected (docs/architecture.md, Deadlines and blame): a call names the subtree that it waited for.
A repeat that starts after the return of `a` waits only for `b`, and so does most of the first call.
With `--control`, `a` resumes instead of crashing.
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.api import describe_answer, get_culprit_paths, send_long_request
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, replace_text
from support.processes import get_process, restart_and_wait, set_policy, suspend_process

PAUSE_S = 0.3
FIRST_TIMEOUT_MS = 12000
MESSAGE = b"payment"


@pytest.mark.parametrize("call", ["repeat", "first"])
def test_repeat_names_recovered_child(call):
    with Cluster(write_topology(list("abc"), {}, {"t": ["a", "b"], "u": ["a", "c"]})) as cluster:
        coordinator, signer = get_process(cluster, "coordinator"), get_process(cluster, "a")
        # A slow restart of `a` must not become a verdict.
        setting = 'name = "a"\nheartbeat_timeout_ms = 10000\n'
        replace_text(get_config_path(coordinator), 'name = "a"\n', setting)
        restart_and_wait(cluster, coordinator)
        request_event, stop_event = threading.Event(), threading.Event()

        def decide_request(fields):
            if MESSAGE in fields.values():
                request_event.set()
                stop_event.wait()
                raise RuntimeError("the approver has stopped")
            return True

        server, policy = start_approver(cluster, decide_request)
        set_policy(get_process(cluster, "b"), policy)
        for tree in "tu":
            cluster.wait_until_signing(tree)

        suspend_process(signer)
        body = {"tree": "t", "message": MESSAGE.hex(), "timeout_ms": FIRST_TIMEOUT_MS}
        with ThreadPoolExecutor() as executor:
            first_call = executor.submit(send_long_request, cluster, "PUT", "/v1/sessions/s", body)
            require(request_event.wait(5), "no attempt has reached the approver of b")
            time.sleep(PAUSE_S)
            if IS_CONTROL:
                os.kill(signer["pid"], signal.SIGCONT)
            else:
                cluster.kill_process(signer)
                cluster.restart_process(signer)
            server.stop(0)
            stop_event.set()
            cluster.wait_until_signing("u")
            repeat_answer = cluster.sign("s", "t", MESSAGE)
            require(not first_call.done(), "the first call ended before its repeat")
            answer = repeat_answer if call == "repeat" else first_call.result()
    check_promise(
        get_culprit_paths(answer) == [["b"]], f"the {call} call answers {describe_answer(answer)}"
    )
