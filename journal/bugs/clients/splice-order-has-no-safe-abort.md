# The manual's order of a splice had no safe abort

**Found by** a model tester.

**Symptom** If the input's nonce was lost or its signature refused, the manual said to abort. By BOLT 2, a peer that has sent `tx_signatures` keeps the splice,
and fails the channel at the next commitment. This was found by reading.

**Cause** Our `commitment_signed`, which lets the peer sign, was sent before the last step that can fail.

**Fix** The side that signs second holds its `commitment_signed` back until `sign_splice_input` has succeeded. The completion then needs no nestsig process. The
example's peer refuses an abort after its `tx_signatures`.

**Rejected** If both sides held it back, two nodes with nestsig would wait for each other.

**Cost** The peer gets that message one signing session later.

**Tests** `splice_is_aborted_safely_if_the_nonce_of_its_input_is_lost`
