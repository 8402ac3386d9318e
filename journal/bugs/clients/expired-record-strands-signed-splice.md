# Retention or a restore stranded a signed splice

**Found by** a model tester.

**Symptom** The repeat or completion of a splice input that was already sent raised `ReconnectRequired` for good. An aborted splice kept its reservations and
its complete signature.

**Cause** Only the coordinator's record had our partial signature. A splice's input belonged to the old funding, which an abort keeps.

**Fix** The channel's record stores the partial signature and its nonce before they are returned, and libsecp256k1 completes it locally. An input's session and
nonce are dropped with their splice.

**Cost** One more write per spend. ceed05a4 cannot read the new records. An input that it signed has no stored part until its next repeat.

**Tests** `test_retention_strands_signed_splice`, `test_restore_strands_signed_splice`, `test_aborted_splice_leaks_reservations`,
`test_aborted_splice_keeps_complete_signature`
