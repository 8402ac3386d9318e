# An invented commitment fee hides a splice-out

**Found by** a model tester.

**Symptom** A node alone splices 4,000,000 sat of settled income out to an unlisted address, in two splices. The limit is 100,000 sat, and
56,920 count. `ceed05a4` refuses it.

**Cause** A first commitment sets `cost_sat`, which counts only up to that commitment's balance, since `compute_retained_amount` saturates.
With a balance of 0, 483 outgoing HTLCs and 100 sat/vB, an unsent version sets 2,101,760 sat for free. `compute_spliced_amount` deducts that
from each later splice as if it had been counted.

**Fix** A splice deducts only the cost that the new output's lowest balance pays, which is what its retained amount lacks. The first form of [the accounting](../../approver-accounting.md) had caused this.

**Test** `test_invented_fee_hides_splice_out`
