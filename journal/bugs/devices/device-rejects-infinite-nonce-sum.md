# A counterparty could get a healthy device blamed

**Found by** a model tester of the core.

**Scripts:** `device_rejects_infinite_nonce_sum`.

**Symptom.** A counterparty negated a point of a reserved nonce. The session was recorded as `failed`, with the Python signer as `invalid_context`.

**Cause.** The example's points were libsecp256k1 public keys, which cannot be infinity. `conformance` used only an unrelated counterparty nonce.
The top node's own sum had the same defect, which a sibling can trigger.

**Fix.** The example represents infinity, uses `R = G` for it, and refuses it only where the protocol does: in a group's sum, and in either public
nonce of a 2-of-2. `conformance` makes the first, the second and both points infinite, in both sums.

**Cost.** None.

**Tests.** The scenario, `python_signer_conforms`, and two cases of `checks_find_planted_defects`.
