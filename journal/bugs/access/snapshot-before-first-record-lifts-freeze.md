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

That left a restored machine, which cannot tell that it was restored, if a later process wrote last. It could not tell that process from a predecessor whose clock
was ahead, and the case was first taken for impossible. The argument assumed that a process leaves nothing on disk. Each now saves its start time in `config.started`,
raised above the one that it finds, and uses it as its ID. A larger ID in the register is then a successor's, whatever the clocks did. The versions start from the same
number, which also settles two leads: a clock that was ahead no longer hides a successor after a witness's restart, or freezes a signer whose witness returns to an older state.

A process that cannot save the time has a random ID, which is never compared. If it used its clock instead, a healthy successor could freeze itself.
A plain counter was rejected, because it would freeze every signer that restarts on an older disk.

**Cost** A known copy freezes itself at a witness that neither it nor its original has reached, and needs one more round trip for its first write. A start syncs one file.
A signer that starts on an older disk, with a clock behind its predecessor's start, freezes itself.

**Tests** The scenarios, and `predecessor_with_later_clock_freezes_signer`. In `rollback`: `copy_from_before_the_first_write_learns_of_a_change`,
`copy_learns_of_a_return_to_the_settings_that_it_last_recorded` and `predecessor_with_a_later_clock_freezes_no_signer`.
`registers::process_that_has_written_nothing_tells_a_successor_from_a_predecessor`.
