"""Expected: no reservation is lost, since only one replica was ever out.

Trigger: one of three sharing replicas is cut off from the other two, which stay healthy. A client
makes a few reservations in a tree that the signer's policy forbids. Others then reserve in the
allowed tree, and the owner restarts the isolated replica. With `--control` nobody reserves in the
forbidden tree.
"""

import secrets
import time

from support.api import get_error_code
from support.assertions import IS_CONTROL, known_issue, require
from support.channels import reserve_nonce
from support.cluster import Cluster, write_topology
from support.processes import restart_with_log, set_policy, stop_process
from support.tables import (
    TABLE_OPTIONS,
    Reservations,
    insert_replica_proxies,
    wait_for_members,
    wait_until_ready,
)


@known_issue
def test_refusal_sends_reservations_to_isolated_replica() -> None:
    topology = write_topology(list("abc"), {}, {"t": ["a", "b"], "forbidden": ["a", "c"]})
    with Cluster(topology, *TABLE_OPTIONS) as cluster:
        replicas = cluster.find_processes("signer", "a")
        for replica in replicas:
            set_policy(replica, 'kind = "rules"\ntrees = ["t"]')
        proxies = [proxy for link, proxy in insert_replica_proxies(replicas).items() if 0 in link]
        for proxy in proxies:
            proxy.set_mode("drop")
        wait_for_members(replicas[1:], 2)
        time.sleep(2)

        reservations = Reservations(cluster, 20)
        for _ in range(4):
            if not IS_CONTROL:
                answer = reserve_nonce(cluster, secrets.token_hex(8), tree="forbidden")
                require(get_error_code(answer) == "failed", f"the policy has allowed {answer}")
            reservations.unused |= Reservations(cluster, 20).unused
        reservations.check_states("live", "beside the isolated replica")

        stop_process(replicas[0])
        for proxy in proxies:
            proxy.set_mode("forward")
        restart_with_log(cluster, replicas[0])
        wait_until_ready(replicas)
        wait_for_members(replicas)
        reservations.check_states("live", "after the restart of the isolated replica")
