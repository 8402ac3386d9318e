# A disk that fills just after a release hides it

**Found by** a model, in the control of [another scenario](../stores/repeated-release-on-full-disk-hides-record.md) (area reservations).

**Scripts** `full_disk_before_shrink_hides_release`, in `test_repeated_release_on_full_disk_hides_record.py`.

**Symptom** A release is confirmed, and the disk fills before the background update has shrunk the reservation's record.
Lookups of the nonce answer `outcome_unknown` instead of `released`.

**Cause** For a record that has not shrunk, a lookup asks the signers, who have discarded their parts. It then tries to
insert a loss, and learns of the release only from that write's reply (`reservation_state.rs`). A full store rejects the write.

**Fix** A lookup reads the consumption after every answer of the signers, and diagnoses and records a loss only if there is none. The same held for a
reservation that was consumed or lost, and whose record had not shrunk.

**Cost** One more read before a loss is recorded. A reservation that has ended no longer causes a diagnosis or a write.

**Tests** The scenario. An SQL trigger stands in for the full disk, and skips the update.
