# A repeated release that finds the disk full hides its record

**Found by** a model, while it fixed [a related bug](bug-full-member-withholds-committed-erasure.md) (area stores).

**Scripts** `repeated_release_on_full_disk_hides_record`.

**Symptom** A release is confirmed, and its repeat is the first write that PostgreSQL rejects with `disk_full`. Lookups of the nonce on that
coordinator then answer `outcome_unknown`.

**Cause** A write that starts while the store is ready tracks all its entries as unconfirmed, also those that the store already holds.
Only a later position confirms them, and a full store accepts none.

A repeated release writes only until a background update has shrunk the reservation's record. An immediate repeat, tried for up to
30 nonces, came before that update in one run of three.

**Fix** A release now reads the consumption, and writes only if there is none. It was the only call that rewrote a confirmed record without having
read its key. The repeat now also answers `released` on a full disk.

The background update had the same fault: if it was committed as the disk filled, the gate withheld the shrunk record. It changes no answer, since the
ending was recorded before it, so the gate no longer tracks it.

Reading the keys of every write in the gate was rejected. It adds a round trip to PostgreSQL to each session, for writes that are almost never repeats.
Neither design helps a write that races with an identical one, and whose own position finds the disk full: it cannot know which of the two created the
record. The manual's rule for a record that a process wrote and could not cover applies then.

**Cost** One more linearizable read per release of a live reservation. It was not measured.

**Tests** The scenario, and `full_disk_after_shrink_hides_release` in its file. An SQL trigger stands in for the full disk. The scenario required the
repeat to write. It now fills the disk if the repeat writes, and otherwise right afterwards, and also checks a further repeat.
