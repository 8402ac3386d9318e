"""Expected: a coordinator that cannot serve is not ready, and adds the header `nestsig-unavailable`
(docs/api.md, Errors), so that clients and load balancers turn to the members that can.

A partition separates the leader and one follower from the other three members, which go on. From
3 s after its start, the follower is observed for 12 s. With `--control`, that follower is separated
together with another follower.
"""

import itertools

from support.assertions import IS_CONTROL
from support.cluster import create_two_signer_cluster
from support.raft_members import (
    block_connections,
    check_readiness_is_true,
    restart_under_own_group_ids,
)


def test_follower_of_quorumless_leader_stays_ready():
    with create_two_signer_cluster("--coordinators", 5) as cluster:
        members = leader, observed, other, working, _ = restart_under_own_group_ids(cluster)
        minority = [observed, other if IS_CONTROL else leader]
        pairs = itertools.permutations(members, 2)
        block_connections(pair for pair in pairs if (pair[0] in minority) != (pair[1] in minority))
        check_readiness_is_true(cluster, observed, working)
