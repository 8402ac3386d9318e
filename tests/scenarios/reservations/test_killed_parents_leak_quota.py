"""A nonce ID that has ended must leave the signers' quota, whichever of their ancestors are killed.

The link to `outer/inner/d` is down while 20 reservations are released on the first coordinator. Its
ancestors are killed at once. The groups restart, and then the link returns. A killed coordinator
stays down, so a peer must cancel the nonces. In the last case, retention deletes the
reservations first. With `--control`, nothing is killed.
"""

import time

import pytest

from support.api import create_uuid7
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonce
from support.cluster import Cluster, write_small_topology
from support.concurrency import wait_until
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric, restart_with_log

RETENTION_S = 5


@pytest.mark.parametrize(
    ("names", "has_retention"),
    [
        (["inner"], False),
        (["inner", "outer", "coordinator"], False),
        (["inner", "outer", "coordinator"], True),
    ],
)
def test_killed_parents_leak_quota(names, has_retention):
    def count_held_nonces():
        pattern = r'nestsig_issued_nonces.*kind="reserved"'
        return max(read_metric(signer, pattern) for signer in cluster.find_processes("signer"))

    options = ("--coordinators", 3, *(("--retention-s", RETENTION_S) if has_retention else ()))
    with Cluster(write_small_topology(), "--allow-counterparty", *options) as cluster:
        proxy = LinkProxy(cluster)
        link = proxy.route_child(get_process(cluster, "inner"), get_process(cluster, "d"))
        time.sleep(1)
        cluster.wait_until_signing("t")
        nonce_ids = []
        for _ in range(20):
            nonce_ids.append(create_uuid7())
            require("public_nonce" in reserve_nonce(cluster, nonce_ids[-1]), "no reservation")
        proxy.set_mode([link], "refuse")
        for nonce_id in nonce_ids:
            release = cluster.send_request("DELETE", f"/v1/nonces/{nonce_id}")
            require(release.get("state") == "released", f"{release}")
        if "coordinator" not in names:
            # The reply to a later request shows only that the next level has the cancellations.
            require("error" in reserve_nonce(cluster, "later"), "the partition has no effect")
        for name in [] if IS_CONTROL else names:
            cluster.kill_process(get_process(cluster, name))
        time.sleep(RETENTION_S + 4 if has_retention else 0)
        for name in [] if IS_CONTROL else [name for name in names if name != "coordinator"]:
            restart_with_log(cluster, get_process(cluster, name))
        require(count_held_nonces() == 20, "the cancellations have arrived during the partition")
        proxy.set_mode([link], "pass")
        wait_until(lambda: count_held_nonces() == 0, 20)
        held_count = count_held_nonces()
    check_promise(held_count == 0, f"a signer holds {held_count:.0f} of 20 released nonces")
