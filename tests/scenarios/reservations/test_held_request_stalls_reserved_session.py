"""The replica of a group or signer that has issued the reservations holds every signing request for
longer than a session's timeout. It still answers heartbeats.

Expected: every session is signed by its first call, through another replica. With `--control`,
nothing is held.
"""

import pytest

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_reserved_nonces, create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import wait_until
from support.processes import read_metric

SESSION_COUNT = 20
OPTIONS = ["--allow-counterparty", "--signer-replicas", 3, "--group-replicas", 2]


@pytest.mark.parametrize("name", ["outer", "inner", "d"])
def test_held_request_stalls_reserved_session(name: str) -> None:
    with Cluster(write_small_topology(), *OPTIONS) as cluster:
        cluster.wait_until_signing("t")
        [coordinator] = cluster.find_processes("coordinator")
        is_replicated = wait_until(
            lambda: read_metric(coordinator, "nestsig_child_replicated") == 3 + 3 + 2, 30
        )
        require(is_replicated, "a replica does not share its reservations")
        bodies = create_completions(cluster, SESSION_COUNT)
        first_replica = cluster.find_processes("signer" if name == "d" else "group", name)[0]
        require(count_reserved_nonces(first_replica) > 0, "the first replica holds no reservation")
        if not IS_CONTROL:
            fault = ["hold", "--probability", 1, "--delay-ms", 10_000]
            cluster.inject_fault(name, "--replica", 0, *fault)
        answers = count_answers(
            cluster.send_request("PUT", f"/v1/counterparty-sessions/s{index}", body)
            for index, body in enumerate(bodies)
        )
    check_promise(answers == {"signed": SESSION_COUNT}, f"{answers=}")
