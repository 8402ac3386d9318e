# A frozen signer issued reservations

**Found by** a model tester (reloads).

**Scripts** `frozen_signer_issues_reservations`.

**Symptom** Channel nodes got nonces that could not sign.

**Cause** No policy applied to a request for a nonce.

**Fix** A frozen replica counts as cordoned, so parents turn to another one. A tree outside `policy.trees` gets no reservation
either. Pooled nonces are still issued, so that a session gets its refusal and its audit line.

**Cost** `nestsig_cordoned` is 1 during a freeze.

**Tests** `policy::no_nonce_is_reserved_for_a_tree_that_the_policy_forbids` in nestsig-node.
