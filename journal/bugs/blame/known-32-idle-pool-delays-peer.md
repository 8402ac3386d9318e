# One coordinator's pool held a whole quota

**Found by** a model tester, in the area of limits and guards.

**Scripts** `known_32_idle_pool_delays_peer`.

**Symptom** With a quota of 256 pooled nonces, sessions at one coordinator were late between the bursts of another.

**Cause** The replicas of a parent share one account, and a pool could take all of it until it was trimmed.

**Fix** A link of a parent with several links leaves a quarter of what it could pool to the others. An equal division was
rejected, because one busy coordinator of three would get only a third.

**Cost** One busy coordinator can pool three quarters of a quota.

**Tests** `pool_of_one_parent_replica_leaves_nonces_to_another` for the signer.
