# A repeated release that finds the disk full hides its record

**Found by** a model, while it fixed [a related bug](full-member-withholds-committed-erasure.md) (area stores).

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

Neither design helps two calls that both read before either writes, such as two erasures of one session. A test of the gate showed that the second one's
failed position hid what the first had confirmed. The gate now remembers the hashes of at least the last 65,536 entries that its confirmed writes have
returned, and never withholds those. Marking only the writes in progress would miss a second one that starts after the first has ended. It takes the returned
value and not the requested one, since a write may have had no effect. If another coordinator confirmed the first write, the manual's rule for a record that a process
wrote and could not cover applies.

**Cost** One more linearizable read per release of a live reservation, one more hash per written entry, and at most about 5 MB. No time was measured.

**Tests** The scenario, and `full_disk_after_shrink_hides_release` in its file. An SQL trigger stands in for the full disk. The scenario required the
repeat to write. It now fills the disk if the repeat writes, and otherwise right afterwards, and also checks a further repeat.
The race has `identical_write_whose_position_fills_the_disk_does_not_hide_a_confirmed_record` and
`confirmed_write_that_had_no_effect_does_not_reveal_an_unconfirmed_record`.
