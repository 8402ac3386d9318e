# A corrupt block raised no alert

**Found by** a model tester, as a lead.

**Scripts** corrupt_block_keeps_erased_signature

**Symptom** Purges could be suspended, and erased signatures stay on disk, while only the log said so.

**Cause** No metric showed the damage.

**Fix** `nestsig_store_damaged` is 1 for as long as the log reports it, in an embedded store and in a member. The rule `NestsigStoreDamaged` follows
it.

**Cost** None.

**Tests** The scenario reads the metric.
