"""Expected: adding a replica to one coordinator after another loses no reservation, also while the
signer's existing replica is a device without replica tags.

The link between the two followers of a replicated store is cut. The replica `a.0`
is added to one follower, which reserves a nonce there. A query on the other follower must not find
it lost. With `--control`, the link is not cut.
"""

import itertools
import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.devices import replace_with_device
from support.link_proxy import LinkProxy
from support.processes import (
    find_leader_index,
    get_process,
    is_ready,
    read_metric,
    reload_process,
)

RESERVED_NONCES = r'nestsig_issued_nonces.*kind="reserved"'


def test_replica_added_beside_device_loses_reservations() -> None:
    options = ("--allow-counterparty", "--coordinators", 3, "--signer-replicas", 2)
    with create_two_signer_cluster(*options) as cluster:
        proxy, members = LinkProxy(cluster), cluster.find_processes("coordinator")
        new_replica, old_replica = (get_process(cluster, "a", replica) for replica in range(2))
        replace_with_device(cluster, old_replica)
        new_entry, old_entry = (f'"{get_listen_address(p)}"' for p in (new_replica, old_replica))
        links = {
            (source, target): proxy.route_link(members[source], get_listen_address(members[target]))
            for source, target in itertools.permutations(range(3), 2)
        }
        for member in members:
            cluster.kill_process(member)
            replace_text(get_config_path(member), f"{new_entry}, ", "")
        for member in members:
            cluster.restart_process(member)
        require(wait_until(lambda: all(map(is_ready, members)), 20), "the store is not ready")
        first, second = set(range(3)) - {find_leader_index(members)}
        # Coordinators exchange statuses every 50 ms, and no metric shows their arrival.
        time.sleep(1)
        if not IS_CONTROL:
            proxy.set_mode([links[first, second], links[second, first]], "refuse")
        replace_text(get_config_path(members[first]), old_entry, f"{new_entry}, {old_entry}")
        require(reload_process(members[first]), "the reload has failed")
        reservations = {}

        def reserve_at_new_replica() -> bool:
            nonce_id = f"n{len(reservations)}"
            reservations[nonce_id] = reserve_nonce(cluster, nonce_id, first)
            return read_metric(new_replica, RESERVED_NONCES) > 0

        require(wait_until(reserve_at_new_replica, 15), "`a.0` has issued no reservation")
        nonce_id, reservation = reservations.popitem()

        def get_state(coordinator: int) -> str:
            path = f"/v1/nonces/{nonce_id}"
            return describe_answer(cluster.send_request("GET", path, None, coordinator))

        require(wait_until(lambda: get_state(first) == "live", 10), f"not live: {reservation}")
        time.sleep(1)
        state = get_state(second)
        body = create_completion(reservation, nonce_id, timeout_ms=10000)
        answer = complete_session(cluster, "s", body, first)
    check_promise(describe_answer(answer) == "signed", f"{state=}, {describe_answer(answer)}")
