# A full member withholds a committed erasure

**Found by** a model tester (area stores).

**Scripts** `full_member_withholds_committed_erasure`.

**Symptom** One member of three has a full disk. An erasure through it commits, but that call and the member's later lookups of the ID
answer `outcome_unknown`. On any full store, a repeated write of a confirmed record also hid that record.

**Cause** The gate took "not ready" for "rejects positions", although a full member forwards writes to the leader. It also tracked every
written entry as unconfirmed, even one that the store already held. The fix of `full_primary_answers_without_bookmark` introduced both.

**Fix** A store tells whether it can forward writes. The gate then tries a position for each result that would fail without one. Other reads
do not wait for one, since with all disks full each would last a leader lease. Trying only after a successful write would miss a write
that fails and still commits.

While a store is readable but not ready, a write first reads its keys, and tracks only the entries that differ. A repeated write that starts
while the store is still ready, and whose own position finds the disk full, still hid its record from that process until there was space.
That was [fixed later](repeated-release-on-full-disk-hides-record.md).

**Cost** One more read per write on a full store. With all disks full, a read of an unconfirmed record fails after a forwarded write's timeout instead of at once.

**Tests** `full_member_forwards_the_position_of_a_forwarded_write`, the two tests `repeated_write_on_a_full_store_*`, and the script's scenario.
