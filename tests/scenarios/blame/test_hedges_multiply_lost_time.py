"""`a` stalls for the first 2.5 s of a call of 12 s, crashes, and returns at once. For the rest of
the call, the approver of `b` is down.

Expected (docs/architecture.md, Deadlines and blame): a call names the subtree that it waited for,
which is `b`. The hedges that wait for `a` at the same time cost the call that time only once.
With `--control`, hedging is off.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.api import describe_answer, get_culprit_paths, send_long_request
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.config import get_config_path, replace_text
from support.processes import get_process, restart_and_wait, set_policy, suspend_process

PAUSE_S = 2.5
TIMEOUT_MS = 12000
MESSAGE = b"payment"


def test_hedges_multiply_lost_time():
    with Cluster(write_topology(list("abc"), {}, {"t": ["a", "b"], "u": ["a", "c"]})) as cluster:
        coordinator, signer = get_process(cluster, "coordinator"), get_process(cluster, "a")
        path = get_config_path(coordinator)
        # The stall of `a` must not become a verdict.
        replace_text(path, 'name = "a"\n', 'name = "a"\nheartbeat_timeout_ms = 10000\n')
        if IS_CONTROL:
            lines = [line for line in path.read_text().splitlines() if "hedging" not in line]
            path.write_text("\n".join(['hedging = "off"', *lines, ""]))
        restart_and_wait(cluster, coordinator)
        request_event = threading.Event()

        def decide_request(fields):
            if MESSAGE in fields.values():
                request_event.set()
            return True

        server, policy = start_approver(cluster, decide_request)
        set_policy(get_process(cluster, "b"), policy)
        for tree in "tu":
            cluster.wait_until_signing(tree)

        suspend_process(signer)
        body = {"tree": "t", "message": MESSAGE.hex(), "timeout_ms": TIMEOUT_MS}
        with ThreadPoolExecutor() as executor:
            started_at = time.monotonic()
            call = executor.submit(send_long_request, cluster, "PUT", "/v1/sessions/s", body)
            require(request_event.wait(5), "no attempt has reached the approver of b")
            time.sleep(PAUSE_S)
            cluster.kill_process(signer)
            server.stop(0).wait()
            cluster.restart_process(signer)
            cluster.wait_until_signing("u")
            recovery_s = time.monotonic() - started_at
            answer = call.result()
            duration_s = time.monotonic() - started_at
        require(2 * recovery_s < duration_s, f"a returned late: {recovery_s=}, {duration_s=}")
    check_promise(
        get_culprit_paths(answer) == [["b"]],
        f"the call answers {describe_answer(answer)}, {recovery_s=:.1f}, {duration_s=:.1f}",
    )
