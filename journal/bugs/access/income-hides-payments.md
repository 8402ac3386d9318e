# A node paid out all later income, and nothing counted

**Found by** a model tester.

**Symptom** 9,000,000 sat left under a limit of 100,000, if the node stopped having its own commitments signed, or added an HTLC in the commitment that settled income.

**Cause** Only the net change of the smaller of the two sides' outputs counted, however old one side was.

**Fix** The peer's commitments are the ledger, and each new outgoing HTLC counts by itself. See [the accounting](../../approver-accounting.md), with the case that no approver can detect.

**Test** `test_stale_local_commitment_hides_payments`, `test_income_offsets_outgoing_htlc`, `compromised_node_takes_no_more_than_was_counted`, `second_equal_htlc_counts_although_income_hides_it`
