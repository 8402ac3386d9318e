# A snapshot from before the first record lifts a freeze

**Found by** a model tester (access).

**Scripts** `snapshot_before_first_record_lifts_freeze`, `machine_snapshot_before_first_record_lifts_later_process_freeze`.

**Symptom** A signer's memory and disk are saved while its witnesses are down, or of a release without registers. They then start and record a freeze.
The restored copy signs.

**Cause** Until its first acknowledged write, a process took every value for a predecessor's. By reading, the tester also found that any value with the
last written digest was accepted, which hid a second freeze if the witness had missed the resumption before the snapshot.

**Fix** A value has its writer's random ID and the digest's index in that process's history. A process that finds its own ID with an entry that it lacks
is a copy. One that knows that it was restored reads the register before it writes, and until its first write accepts only its current digest. The last written digest
is no longer an exception.

**What remains** A restored machine, which cannot tell that it was restored, misses a restriction if its snapshot precedes its first write and a later process wrote last.
Take two executions. In the first, a frozen predecessor ran while the clock was ahead, and its owner resumed the signer and started this process. In the second, this process
started, and was restored after a frozen successor. Its memory, disk and clocks and the register can be equal in both, and the first must sign. For that reason
the comparison of the version with the start time, which the tester proposed, was not built: it freezes a signer that was never restored.

The first control of that scenario showed another gap, which is open. A signer reads a register only on a new link. A restored machine whose link is still open, because its original
sent nothing on it and the witness's timeout of 3 to 4 s has not passed, misses what a later process wrote in those seconds. The control passes once those links are closed. The gap has no
scenario, since it depends on that timeout. A witness could close a register's other links at each write, which was not built.

**Cost** A known copy freezes itself at a witness that neither it nor its original has reached, and needs one more round trip for its first write.

**Tests** The scenarios, of which the second is expected to fail. In `rollback`: `copy_from_before_the_first_write_learns_of_a_change`,
`copy_learns_of_a_return_to_the_settings_that_it_last_recorded` and `predecessor_with_a_later_clock_freezes_no_signer`.
