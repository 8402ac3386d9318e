# A peer that lacked the holder's address confirmed a cancellation

**Found by** a model tester (reservations).

**Scripts** `peer_checkpoint_leaks_quota`.

**Symptom** During a rolling change of `addresses`, only one coordinator listed the holder. It released 20 nonces while the holder was unreachable,
and restarted 4 s later. All 20 stayed in the holder's quota.

**Cause** Any coordinator wrote the checkpoint of the cancellation log once its own replicas had confirmed.

**Fix** A coordinator writes no checkpoint while a peer's status lists a replica that it lacks. It still repeats the cancellations, and repeats them
again once it has every replica: a new replica has nothing to confirm for the earlier repeats.

Not covered: a status lasts 10 s. After that, a stopped coordinator cannot be told from a removed one, and its replicas no longer count. Waiting for it
would let one removed coordinator stop the checkpoints forever. A second release of the ID frees the quota.

**Cost** While no coordinator has all replicas, the log gets no checkpoint, so its entries do not expire and each restart repeats them.

**Tests** The scenario, and `coordinator_lacks_only_the_replicas_that_a_status_lists`.
`test_peer_checkpoint_leaks_quota[14-5]` stops the coordinator for 14 s, and is expected to fail: all 20 nonces stay in the quota.
