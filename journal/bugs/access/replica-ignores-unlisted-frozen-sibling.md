# A restored replica signs beside a frozen sibling that lists it

**Found by** a model tester.

**Symptom** After a successful `freeze`, the first replica is restored with a new witness from the ceremony's backup. It signs, although the frozen second replica runs and reaches it twice a second.

**Cause** `find_frozen_sibling` asks only the addresses in the starting replica's own files, which precede the second replica. A sibling's requests always have `is_frozen: false`.

**Fix** **Open.** Send the real value in requests, and freeze a replica that gets `true` within `DISCOVERY_DURATION` of its start, unless it has been resumed since.
That leaves a gap of up to 2.5 s, unless it signs nothing until then.

**Tests** `test_replica_ignores_unlisted_frozen_sibling` is expected to fail.
