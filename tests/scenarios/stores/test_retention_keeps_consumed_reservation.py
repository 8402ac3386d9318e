"""Expected: with `retention_s`, a consumed reservation is deleted after that period, also if its
coordinator has crashed right after the session's answer.

The session's ID is 3 s older than its call, as that of a repeat is. Another call is pending, as on
any busy coordinator. With `--control`, the coordinator is killed once it has become idle.
"""

import time

from support.api import create_uuid7, wait_for_horizon
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import complete_session, create_completion, reserve_nonce
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread, wait_until
from support.listings import list_channels, run_store_listing
from support.processes import restart_and_wait

RETENTION_S = 10


@known_issue
def test_retention_keeps_consumed_reservation():
    topology = write_topology(list("abc"), {}, {"t": ["a", "b"], "slow": ["a", "c"]})
    with Cluster(topology, "--allow-counterparty", "--retention-s", RETENTION_S) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        cluster.wait_until_signing("t")
        wait_for_horizon(cluster, coordinator)
        nonce_id, session_id = create_uuid7(), create_uuid7()
        body = create_completion(reserve_nonce(cluster, nonce_id), nonce_id)
        time.sleep(3)
        cluster.inject_fault("c", "hold", "--probability", 1, "--delay-ms", 1000)
        wait_for_pending = start_thread(cluster.sign, "pending", "slow", b"m", timeout_ms=4000)
        time.sleep(0.2)
        answer = complete_session(cluster, session_id, body)
        require("signature" in answer, f"the session answers {answer}")
        if IS_CONTROL:
            wait_for_pending()
            time.sleep(1)
        restart_and_wait(cluster, coordinator)
        erasure = cluster.send_request("DELETE", f"/v1/sessions/{session_id}")
        require("error" not in erasure, f"the erasure answers {erasure}")

        def list_records():
            cluster.send_request("GET", f"/v1/sessions/{create_uuid7()}")
            records = run_store_listing(coordinator, "export")
            return [record["type"] for record in records if record["id"] in (nonce_id, session_id)]

        is_deleted = wait_until(lambda: not list_records(), 4 * RETENTION_S, 1)
        check_promise(
            is_deleted,
            f"after {4 * RETENTION_S} s the store has {list_records()}, "
            f"and `store channels` prints {list_channels(coordinator)}",
        )
