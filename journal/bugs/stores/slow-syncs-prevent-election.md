# Slow syncs prevented every election

**Found by** a model tester, records.

**Scripts**: `slow_syncs_prevent_election`.

**Symptom**: With syncs of 130 ms or more, no leader was elected after a failover or a restart, although all members ran.

**Cause**: An election takes four syncs in sequence, and openraft starts the next term after a fixed 125 to 250 ms.

**Fix**: `campaign.rs` disables a member's elections while it syncs a vote, and afterwards for four times that sync plus a backoff
that doubles with each term that commits nothing. The backoff covers a fast candidate whose only voter is slow. The first commit
of a term resets both.

Rejected: a longer default timeout, which slows every failover and only moves the limit; rebuilding Raft with a scaled timeout,
which needs another election to scale back; replacing openraft's timer, which also ends a failed leadership transfer.

**Cost**: A retry after a failed election waits longer, at most 32 election timeouts. With three slow members, the simulation's
mean time from the leader's death to a commit is 0.9 s for syncs of 130 ms, 3.0 s for 300 ms and 14.9 s for 2 s (20 seeds each).

**Tests**: `leader_is_elected_with_slow_syncs` covers 70 ms to 2 s, one or all members slow, and a restart of all.
