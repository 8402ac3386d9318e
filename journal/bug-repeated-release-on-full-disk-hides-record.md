# A repeated release that finds the disk full hides its record

**Found by** a model, while it fixed [a related bug](bug-full-member-withholds-committed-erasure.md) (area stores).

**Scripts** `repeated_release_on_full_disk_hides_record`.

**Symptom** A release is confirmed, and its repeat is the first write that PostgreSQL rejects with `disk_full`. Lookups of the nonce on that
coordinator then answer `outcome_unknown`.

**Cause** A write that starts while the store is ready tracks all its entries as unconfirmed, also those that the store already holds.
Only a later position confirms them, and a full store accepts none.

A repeated release writes only until a background update has shrunk the reservation's record. An immediate repeat, tried for up to
30 nonces, came before that update in one run of three.

**Fix** Open, and not attempted. Reading the keys before every write would avoid it, at the cost of one more read per write.

**Tests** The scenario, which is expected to fail. An SQL trigger stands in for the full disk, and defers that update.
Skipping it failed the control too, because of [another bug](bug-full-disk-before-shrink-hides-release.md).
