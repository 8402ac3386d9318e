# Aborted splices block the next one

**Found by** a model tester.

**Symptom** After 31 splices that were aborted after `sign_splice_input`, `splice` fails until the next commitment.
`ceed05a4` has no such limit.

**Cause** A dropped splice stays until the next commitment. A later splice removes it only if its input is unsigned.

**Proposed fix** None. Deleting the oldest is unsafe, since a delayed call may have omitted it. The error and the manual name the next
commitment.

**Open**

**Test** `test_aborted_splices_block_next_splice`
