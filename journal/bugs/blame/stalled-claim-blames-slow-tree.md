# A stalled store was recorded as a slow tree's lateness

**Found by** a model tester (reserved nonces), as a lead from the code.

**Scripts** None. The simulator reproduced it.

**Symptom** A call had a timeout of 10 s, and its leaf took 7 s to sign. A store outage of 11 s during the claim gave `nonce_lost`, with that leaf as `late`.

**Cause** The attempt's timeout counts from before the claim's write, and the attempt was sent if 4 s of it were left, whatever the call allowed.

**Fix** It is sent only with half of its timeout left, which is the time that the call gives the tree, from 4 to 30 s. Otherwise the run claims again.
Rejected: counting from the write's end, since another coordinator's wait would then end before the attempt does.

**Cost** One more check and write after such a stall. Nothing changes for the default timeout.

**Tests** `stalled_claim_leaves_a_slow_tree_the_timeout_of_its_call`, with outages of 1 to 19 s. It failed without the fix.
