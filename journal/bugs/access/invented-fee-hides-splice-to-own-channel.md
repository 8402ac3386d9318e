# An invented commitment fee hides a splice into the node's own channel

**Found by** a model tester.

**Symptom** A node alone splices 2,000,000 sat of settled income into a channel to itself, with `daily_funding_limit_sat = 0`. Nothing
counts as funding.

**Cause** An unsent first commitment with a balance of 0 stores a `cost_sat` of 2,101,760 that nothing has counted. A later splice deducts
it if the new output has the same cost, and counts as funding only the balance beyond that. Another version of the new output's commitment
has an ordinary fee.

**Fix** A first commitment sets no higher cost than its balance.

**Test** `test_invented_fee_hides_splice_to_own_channel`
