"""A killed coordinator's attempt reaches the group `outer` late, as a TCP retransmission would:
after the check of the restarted coordinator, and before its attempt.

Expected: every signer signs the one request, and the repeat returns the signature. The approvers
only order the events. With `--control`, the late attempt arrives before the repeat.
"""

import threading
import time

from support.api import describe_answer
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.config import get_listen_address
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric, restart_and_wait, set_policy


def test_late_attempt_overtakes_takeover() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        coordinator, group = get_process(cluster, "coordinator"), get_process(cluster, "outer")
        proxy = LinkProxy(cluster)
        link = proxy.route_child(coordinator, group)
        old_link = proxy.send_command(target=get_listen_address(group))
        proxy.send_command(address=link, new_target=old_link)
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1, timeout_ms=4000)
        actions, lock = [], threading.Lock()

        def wait_for_attempt(name: str) -> bool:
            signer, pattern = get_process(cluster, name), r'nestsig_issued_nonces.*kind="reserved"'
            return wait_until(lambda: read_metric(signer, pattern) == 0, 5)

        def deliver_old_attempt() -> None:
            proxy.set_mode([old_link], "pass")
            # After a slow restart the old link has closed, and the takeover must sign all the same.
            wait_for_attempt("e")

        def await_takeover() -> None:
            # The takeover's check follows the repeat's first check, and no metric shows it.
            time.sleep(0.5)
            deliver_old_attempt()

        def approve_request(_) -> bool:
            # A signer repeats an overdue call, so each action must run once.
            with lock:
                if actions:
                    actions.pop()()
            return True

        actions.append(lambda: proxy.set_mode([old_link], "hold-up"))
        server, policy = start_approver(cluster, approve_request)
        policy += "\ntimeout_ms = 10000"
        set_policy(get_process(cluster, "c"), policy)
        start_thread(cluster.send_request, "PUT", "/v1/counterparty-sessions/s", body)
        require(wait_for_attempt("a"), "no attempt was sent")
        proxy.send_command(address=link, new_target=get_listen_address(group))
        restart_and_wait(cluster, coordinator)
        if IS_CONTROL:
            deliver_old_attempt()
        else:
            set_policy(get_process(cluster, "d"), policy)
            actions.append(await_takeover)
        answer = describe_answer(complete_session(cluster, "s", body))
        server.stop(0)
    check_promise(answer == "signed", f"{answer=}")
