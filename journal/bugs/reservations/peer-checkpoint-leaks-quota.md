# A peer that lacked the holder's address confirmed a cancellation

**Found by** a model tester (reservations).

**Scripts** `peer_checkpoint_leaks_quota`.

**Symptom** During a rolling change of `addresses`, only one coordinator listed the holder. It released 20 nonces while the holder was unreachable,
and restarted 4 s later. All 20 stayed in the holder's quota.

**Cause** Any coordinator wrote the checkpoint of the cancellation log once its own replicas had confirmed.

**Fix** A coordinator writes no checkpoint while a peer's status lists a replica that it lacks. It still repeats the cancellations, and repeats them
again once it has every replica: a new replica has nothing to confirm for the earlier repeats.

The first version forgot a peer's replicas when its status expired after 10 s. A coordinator now remembers the ones that it lacked, until it or a running peer
has them. It also writes no checkpoint while the store counts a peer that it has never heard. A coordinator that is removed for good therefore
stops the checkpoints only if it had a replica of its own, and only until one of the others restarts.

Not covered: on PostgreSQL, a coordinator that starts while that peer is stopped [cannot know of it](restart-beside-paused-peer-loses-reservations.md).
A second release of the ID frees the quota.

**Cost** While no coordinator has all replicas, the log gets no checkpoint, so its entries do not expire and each restart repeats them.

**Tests** The scenario, with stops of 0 and 14 s, and `coordinator_lacks_only_the_replicas_that_a_status_lists`.
