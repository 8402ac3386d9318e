"""Expected: a coordinator that cannot serve is not ready, and adds the header `nestsig-unavailable`
(docs/api.md, Errors), so that clients and load balancers turn to the members that can.

A firewall drops the connections from one of three members to the leader, whose own connections to
that follower work. From 3 s later, the follower is observed for 12 s. With `--control`, the
firewall drops both directions.
"""

from support.assertions import IS_CONTROL
from support.cluster import create_two_signer_cluster
from support.raft_members import (
    block_connections,
    check_readiness_is_true,
    restart_under_own_group_ids,
)


def test_follower_without_connection_to_leader_stays_ready():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        leader, observed, working = restart_under_own_group_ids(cluster)
        block_connections([(observed, leader)] + [(leader, observed)] * IS_CONTROL)
        check_readiness_is_true(cluster, observed, working)
