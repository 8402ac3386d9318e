"""Expected: five members tolerate two failures, and a crash needs no action. A restarted member
with an intact disk rejoins through the store witnesses within a few seconds (docs/replication.md,
Restarts).

Two followers stop answering, as after the loss of their site. The other three go on. Then one of
the remaining followers crashes and restarts, up to six times. With `--control`, only one stops
answering.
"""

from support.assertions import IS_CONTROL
from support.raft_members import check_rejoin_without_silent_members


def test_follower_of_quorumless_leader_blocks_rejoin():
    check_rejoin_without_silent_members(5, 1 if IS_CONTROL else 2)
