# A stalled attempt with a reserved nonce named only an ancestor

**Found by** a model tester (blame), as a lead.

**Scripts** None.

**Symptom** While a leaf delayed the attempt, its call named only the top-level child as `late`. Repeats on another coordinator named nobody.

**Cause** The attempt outlives its call, so its report arrives after the answer. Another coordinator has no round at all.

**Fix** Once a second, a run sends a Trace with the claimed attempt's ID. Each group forwards it to the child that it waits for, and the report gives the
path. The waiting repeats share it. It is never a verdict. Rejected: a probe, which needs an empty pool and misses a holder with a working sibling.

If the claiming coordinator has crashed and no node delays its attempt, a repeat still names nobody until the claim's timeout, since no subtree is responsible.

**Cost** One more record type. A coordinator sends at most 200 traces per second. Its other attempts share their findings, but repeats of another coordinator's attempts do not.

**Tests** `stalled_attempt_and_its_repeats_on_any_coordinator_name_the_leaf` and `attempt_outlives_its_call`.
