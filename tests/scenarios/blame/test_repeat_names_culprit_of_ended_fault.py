"""Expected: a repeat does not name a node that has been healthy for several seconds.

Coordinator 0 stops during a session with a reserved nonce. A repeat waits 10 s on coordinator 1
for that claim to end. The link to the signer `c` is held for the first 2 s, and then `c` signs
other sessions again. With `--control`, the link recovers before the repeat.
"""

import time

from support.api import get_culprit_paths, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric

SESSION_PATH = "/v1/counterparty-sessions/payment"
RESERVED_NONCES = r'nestsig_issued_nonces\{.*kind="reserved"'


def test_repeat_names_culprit_of_ended_fault() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty", "--coordinators", 3) as cluster:
        proxy, signer = LinkProxy(cluster), get_process(cluster, "a")
        link = proxy.route_child(get_process(cluster, "outer"), get_process(cluster, "c"))

        def send_repeat(timeout_ms: int) -> dict:
            repeat = {**body, "timeout_ms": timeout_ms}
            return send_long_request(cluster, "PUT", SESSION_PATH, repeat, 1)

        def is_signing() -> bool:
            return "signature" in cluster.sign(f"s{time.monotonic_ns()}", "t", b"m", 1)

        def restore_link() -> None:
            proxy.set_mode([link], "pass")
            require(wait_until(is_signing, 10), "coordinator 1 does not sign")

        time.sleep(1)
        cluster.wait_until_signing("t")
        (body,) = create_completions(cluster, 1, timeout_ms=10000)
        require(read_metric(signer, RESERVED_NONCES) == 1, "`a` holds no reserved nonce")
        # The delay keeps the session open after `a` has signed.
        proxy.set_mode([link], "pass", 500)
        start_thread(cluster.send_request, "PUT", SESSION_PATH, body, 0)
        require(wait_until(lambda: not read_metric(signer, RESERVED_NONCES), 8), "`a` did not sign")
        proxy.set_mode([link], "hold")
        cluster.kill_process(cluster.find_processes("coordinator")[0])
        if IS_CONTROL:
            restore_link()
        get_answer = start_thread(send_repeat, 10000)
        short_answer = send_repeat(2000)
        require(IS_CONTROL or get_culprit_paths(short_answer), f"{short_answer=} has no culprit")
        restore_link()
        restored_at = time.monotonic()
        answer = get_answer()
        healthy_s = time.monotonic() - restored_at
    require(healthy_s > 3, f"the repeat has ended too early: {healthy_s=:.1f}, {answer=}")
    check_promise(
        not get_culprit_paths(answer),
        f"{healthy_s:.1f} s after `c` has signed again, the repeat answers {answer}",
    )
