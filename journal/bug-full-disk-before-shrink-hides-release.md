# A disk that fills just after a release hides it

**Found by** a model, in the control of [another scenario](bug-repeated-release-on-full-disk-hides-record.md) (area reservations).

**Scripts** `full_disk_before_shrink_hides_release`, in `test_repeated_release_on_full_disk_hides_record.py`.

**Symptom** A release is confirmed, and the disk fills before the background update has shrunk the reservation's record.
Lookups of the nonce answer `outcome_unknown` instead of `released`.

**Cause** From reading: for a record that has not shrunk, a lookup asks the signers, who have discarded their parts. It then tries to
insert a loss, and learns of the release only from that write's reply (`reservation_state.rs`). A full store rejects the write.

**Fix** Open, and not attempted. The lookup could read the consumption before it records a loss.

**Tests** The scenario, which is expected to fail. An SQL trigger stands in for the full disk, and skips the update.
