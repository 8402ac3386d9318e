# A long-absent replica gets a recovered store refused

**Found by** a model, while fixing `restarted_replica_ends_bookmark_collection` (area records).

**Scripts** `long_absent_replica_refuses_recovered_store`.

**Symptom** A signer replica misses 20 starts of the coordinator and `store recover`. When it returns, the coordinator refuses the
recovered store.

**Cause** A recovery voids an unknown bookmark only if its replica also holds a later, voided one. The other replicas keep the
bookmarks of 16 processes, so they no longer share any with it.

**Fix** A bookmark carries a Lamport time in a spare field, and `store recover` stores the latest one that it has collected. A bookmark of
an issuer that the command did not see is void if both its Lamport time and its system time are earlier. Either alone would void
the later bookmarks of a live store during a drill: those of a concurrent coordinator, or of one whose clock is behind.

**Cost** One more reserved record. If the clocks disagree, the store is refused as before.

**Tests** `acceptance_voids_a_forgotten_issuer_only_if_the_collected_one_had_seen_it`, and the script's scenario.
