# A snapshot of another execution lifts a saved freeze

**Found by** a model tester (area access).

**Scripts** `snapshot_of_other_execution_lifts_freeze`.

**Symptom** Snapshot A, freeze, resumption, snapshot B. A is restored and frozen, and both witnesses save that. B is restored and signs.

**Cause** A signer accepted any value of its own process whose digest and index were in its history. Two executions that make the same change produce the same pair.

**Fix** A signer keeps the set of values that it has sent, and accepts only those. The index became a write ID from the monotonic clock's nanoseconds, so no two
executions send the same value.

Comparing versions would miss a write of B that never arrived, since A then uses its version. An ID per change instead of per write would let a frozen snapshot replace
a later freeze by one that B knows. A seeded generator is part of the snapshot.

**Cost** 32 bytes of the signer's memory per write.

**Tests** The scenario, `registers::freeze_in_another_execution_counts_even_if_this_one_has_sent_the_same_version` and
`registers::frozen_copy_does_not_replace_a_later_freeze_by_a_resumed_one`.
