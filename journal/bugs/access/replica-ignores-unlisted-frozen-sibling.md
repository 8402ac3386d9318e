# A restored replica signs beside a frozen sibling that lists it

**Found by** a model tester.

**Symptom** After a successful `freeze`, the first replica is restored with a new witness from the ceremony's backup. It signs, although the frozen second replica runs and reaches it twice a second.

**Cause** `find_frozen_sibling` asks only the addresses in the starting replica's own files, which precede the second replica. A sibling's requests always have `is_frozen: false`.

**Fix** Requests say how long the sender has been frozen. A replica takes over a freeze that precedes its own start, unless it has been resumed since.

**Rejected** A fixed period after the start, which a slow connection would miss. Signing nothing until every sibling may have called, which would add
2.5 s to each start.

**What remains** The restored replica can sign until that sibling reaches it, which it tries twice a second. The manual says so.

**Cost** One call to the signer's thread for each exchange.

**Tests** `test_replica_ignores_unlisted_frozen_sibling`.
