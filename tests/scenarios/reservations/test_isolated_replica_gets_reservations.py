"""Expected: with three sharing replicas, no reservation is lost while any one replica is out.

The third replica of `a` is cut off from its siblings, which serve. Two sessions race with the
release of their nonces; a request held for 100 ms only makes the release win. The client then
reserves nonces, and the isolated replica restarts. With --control no session races with a release.
"""

import time

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import count_states, create_completion, reserve_nonce
from support.concurrency import start_thread, wait_until
from support.processes import restart_with_log
from support.tables import (
    count_table_members,
    create_table_cluster,
    insert_replica_proxies,
    wait_for_members,
)

RESERVATION_COUNT = 5


@known_issue
def test_isolated_replica_gets_reservations():
    with create_table_cluster() as cluster:
        cluster.wait_until_signing("t")
        *siblings, isolated = replicas = cluster.find_processes("signer", "a")
        proxies = [p for pair, p in insert_replica_proxies(replicas).items() if 2 in pair]
        for proxy in proxies:
            proxy.set_mode("drop")
        is_cut = wait_until(lambda: list(map(count_table_members, replicas)) == [2, 2, 1], 15)
        require(is_cut, "the third replica is not isolated")
        time.sleep(1.5)
        cluster.inject_fault("a", "hold", "--probability", 1, "--delay-ms", 100)
        for index in range(0 if IS_CONTROL else 2):
            nonce_id = f"raced-{index}"
            body = create_completion(reserve_nonce(cluster, nonce_id), nonce_id)
            path = f"/v1/counterparty-sessions/{nonce_id}"
            wait_for_answer = start_thread(cluster.send_request, "PUT", path, body)
            time.sleep(0.03)
            cluster.send_request("DELETE", f"/v1/nonces/{nonce_id}")
            wait_for_answer()
            time.sleep(0.2)
        cluster.inject_fault("a", "clear")
        nonce_ids = [f"n{index}" for index in range(RESERVATION_COUNT)]
        for nonce_id in nonce_ids:
            require("public_nonce" in reserve_nonce(cluster, nonce_id), "a reservation failed")
        require(list(map(count_table_members, siblings)) == [2, 2], "a sibling is out")
        cluster.kill_process(isolated)
        for proxy in proxies:
            proxy.set_mode("forward")
        restart_with_log(cluster, isolated)
        wait_for_members(replicas)
        wait_until(lambda: "unknown" not in count_states(cluster, nonce_ids), 10)
        states = dict(count_states(cluster, nonce_ids))
    check_promise(states == {"live": RESERVATION_COUNT}, f"after one replica's restart: {states}")
