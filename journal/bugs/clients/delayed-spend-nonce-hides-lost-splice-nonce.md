# A delayed call hides the loss of a splice's nonce

**Found by** a model tester.

**Symptom** A delayed `ReserveSpendNonce` arrives after the announced nonce was lost. Step 3 of the splice then succeeds, so the node sends
`commitment_signed` and can no longer abort. The peer's valid `tx_signatures` gives `InvalidSignature`.

**Cause** The delayed call replaces the lost nonce. Without the peer's part, `take_nonce` selects the replacement, which the peer never got.

**Proposed fix** Pass the announced nonce to `sign_splice_input`. Until then, the node must compare the result's `nonce` with it, and abort
if they differ.

**Open**

**Test** `test_delayed_spend_nonce_hides_lost_splice_nonce`
