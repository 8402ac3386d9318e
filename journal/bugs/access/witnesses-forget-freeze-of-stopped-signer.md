# Restarted witnesses forget the freeze of a stopped signer

**Found by** a model, while fixing [the other orders of these events](snapshot-before-crash-lifts-freeze.md) (area access).

**Scripts** `witnesses_forget_freeze_of_stopped_signer`.

**Symptom** After a snapshot of its machine, a signer is frozen and stopped. All of its witnesses restart. The machine is restored with its disk, process
IDs and clocks, and signs.

**Cause** A witness stored nothing, so the freeze was only in state that had been discarded. `freeze` also exited before any witness had it.

**Fix** A witness saves its registers in `config.registers`, by replacing the file. The file has no incarnation, and an incarnation's token is never a register's,
so an old, copied or missing file releases no signature. After each answer for a register, the witness reports whether that value is on disk, and it repeats a
failed write every 5 s. `freeze` waits up to 5 s for those reports, and names the witnesses without one.

A value that was read from the file has a flag, because the witness may have missed a change while it was down. A signer that knows that it was restored
treats such a value like an empty register, and freezes itself. Without the flag, the file would have weakened that existing rule.

Rejected:

- Answering a write only after the sync. The answer must precede the link's signatures, so a slow disk would stall signing. A delayed answer would
  also hold back the signer's next write, which may be the freeze.
- A setting for the file, or refusing to start without it. The earlier container example mounts a witness's directory read-only, and must keep working.
- Failing `freeze` while a witness is unreachable. The replica is frozen, and an emergency script must not stop at that point.
- Delaying the end of a reload. It has no caller to answer, and would hold back the next signal. A metric shows the same state.

**What remains** [A freeze that no witness has recorded](unrecorded-freeze-is-lifted.md).

**Cost** One synced file per change of a signer's settings at each witness, outside the signing path. `freeze` exits up to 5 s after it has taken effect if a witness is unreachable.

**Tests** The scenario, and `freeze_hides_witness_that_lacks_it`. In `registers`: `settings_count_as_saved_only_after_the_write_that_contains_them`,
`saved_registers_restore_no_incarnation`, `copy_freezes_itself_at_a_restarted_witness_if_it_may_have_missed_a_change` and
`no_restart_and_no_old_file_of_a_witness_freezes_a_signer_that_was_not_restored`.
