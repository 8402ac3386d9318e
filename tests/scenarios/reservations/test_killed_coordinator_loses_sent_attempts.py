"""A coordinator is killed after the signers have signed with reserved nonces, and before it has the
reply of the group `outer`.

Expected: the repeats return the signatures. With `--control`, the coordinator keeps running.
"""

import pytest

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completions, watch_signatures
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.link_proxy import LinkProxy
from support.processes import get_process, restart_and_wait

SESSION_COUNT = 5


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_killed_coordinator_loses_sent_attempts(coordinator_count: int) -> None:
    options = ("--allow-counterparty", "--coordinators", coordinator_count)
    with Cluster(write_small_topology(), *options) as cluster:
        coordinator, proxy = get_process(cluster, "coordinator"), LinkProxy(cluster)
        link = proxy.route_child(coordinator, get_process(cluster, "outer"))
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        bodies = create_completions(cluster, SESSION_COUNT, timeout_ms=4000)
        has_signed = watch_signatures(get_process(cluster, "a"))

        proxy.set_mode([link], "pass", 150)
        for index, body in enumerate(bodies):
            start_thread(cluster.send_request, "PUT", f"/v1/counterparty-sessions/s{index}", body)
        require(wait_until(has_signed, 10), "no attempt was sent")
        if not IS_CONTROL:
            restart_and_wait(cluster, coordinator)
        proxy.set_mode([link], "pass")
        cluster.wait_until_signing("t")

        joins = [
            start_thread(complete_session, cluster, f"s{index}", body, coordinator_count - 1)
            for index, body in enumerate(bodies)
        ]
        answers = count_answers(join() for join in joins)
    check_promise(answers == {"signed": SESSION_COUNT}, f"{answers=}")
