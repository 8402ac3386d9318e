"""Expected: a repeat that waits for an ordinary session names the child that fails it, and no
healthy one.

`c` is healthy, 100 ms away and busy with the sessions of another tree. Sessions with a timeout of
8 s wait for the stopped approver of `a`, or for a sync of the store, and are repeated with 2 s.
With `--control`, the first calls are left out.
"""

import asyncio

import pytest

from support.api import count_answers, get_culprit_paths
from support.approvers import start_approver
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.disk_faults import FaultyDisk
from support.http2 import create_clients, create_sessions, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process, is_ready, set_policy

SESSION_COUNT = 20


async def repeat_under_load(cluster: Cluster, disk: FaultyDisk, sync_delay_ms: int):
    [client] = create_clients(cluster)
    other_sessions = create_sessions("other", 300, tree="u", timeout_ms=20000)
    other_calls = asyncio.create_task(send_at_rate(client, 50, other_sessions))
    await asyncio.sleep(1)
    disk.set_faults(sync_delay_ms=sync_delay_ms)
    first_sessions = create_sessions("s", 0 if IS_CONTROL else SESSION_COUNT, timeout_ms=8000)
    first_calls = asyncio.create_task(send_at_rate(client, 1000, first_sessions))
    await asyncio.sleep(0.5)
    answers = await send_at_rate(client, 20, create_sessions("s", SESSION_COUNT))
    disk.set_faults()
    await first_calls
    return answers, await other_calls


@pytest.mark.parametrize("fault", ["approver", "store"])
def test_repeat_between_retries_names_busy_child(fault: str) -> None:
    with Cluster(write_topology(list("abc"), {}, {"t": ["a", "c"], "u": ["b", "c"]})) as cluster:
        coordinator = get_process(cluster, "coordinator")
        LinkProxy(cluster).route_child(coordinator, get_process(cluster, "c"), 50)
        disk = FaultyDisk(cluster, coordinator)
        disk.stop_process()
        disk.start_process()
        require(wait_until(lambda: is_ready(coordinator), 15), "the coordinator is not ready")
        server, policy = start_approver(cluster, lambda _: True)
        set_policy(get_process(cluster, "a"), policy)
        for tree in "tu":
            cluster.wait_until_signing(tree)
        if fault == "approver":
            server.stop(0).wait()
        sync_delay_ms = 4000 if fault == "store" else 0
        answers, other_answers = asyncio.run(repeat_under_load(cluster, disk, sync_delay_ms))
        server.stop(0)
    other_outcomes = count_answers(other_answers)
    require(other_outcomes.keys() == {"signed"}, f"sessions of tree u: {other_outcomes}")
    expected_paths = [["a"]] if fault == "approver" else []
    check_promise(
        all(get_culprit_paths(answer) == expected_paths for answer in answers),
        f"the repeats answer {count_answers(answers)}",
    )
