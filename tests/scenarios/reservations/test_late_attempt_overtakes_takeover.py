"""A killed coordinator's attempt reaches the group `outer` late, as a TCP retransmission would:
during the attempt of the restarted coordinator.

Expected: every signer signs the one request, and the repeat returns the signature. The approver
only orders the events. With `--control`, the late attempt arrives before the repeat.
"""

import threading
import time

from support.api import describe_answer
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completions, watch_signatures
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.config import get_listen_address
from support.link_proxy import LinkProxy
from support.processes import get_process, restart_and_wait, set_policy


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
        has_sent_attempt = watch_signatures(get_process(cluster, "a"))
        lock = threading.Lock()

        def deliver_old_attempt() -> None:
            # After a slow restart the old link has closed, and the repeat must sign all the same.
            proxy.set_mode([old_link], "pass")
            # No metric shows the arrival of a request for a bound nonce.
            time.sleep(0.5)

        def approve_request(_) -> bool:
            # A signer repeats an overdue call.
            with lock:
                if pending_actions:
                    pending_actions.pop()()
            return True

        pending_actions = [] if IS_CONTROL else [deliver_old_attempt]
        server, policy = start_approver(cluster, approve_request)
        set_policy(get_process(cluster, "d"), policy + "\ntimeout_ms = 10000")
        proxy.set_mode([old_link], "hold-up")
        start_thread(cluster.send_request, "PUT", "/v1/counterparty-sessions/s", body)
        require(wait_until(has_sent_attempt, 5), "no attempt was sent")
        proxy.send_command(address=link, new_target=get_listen_address(group))
        restart_and_wait(cluster, coordinator)
        if IS_CONTROL:
            deliver_old_attempt()
        answer = describe_answer(complete_session(cluster, "s", body))
        server.stop(0)
    check_promise(answer == "signed", f"{answer=}")
