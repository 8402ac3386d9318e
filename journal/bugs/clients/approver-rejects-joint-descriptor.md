# The approver rejected a joint wallet's descriptor

**Found by** a model, in a trial of the installed packages.

**Symptom** With the output of `tree export --counterparty-key` in `wallet.change`, the approver did not start: `expected )`. A joint wallet could send change only to its input's own address, or to addresses listed one by one.

**Cause** The `miniscript` crate has no `musig()`.

**Fix** The approver parses one `tr()` per participant, so that the crate still checks every key and the script tree, and aggregates the derived keys. It names `musig()/i` as unsupported.

**Tests** `addresses_of_a_joint_descriptor_are_change`, `invalid_field_is_named`. In the trial, btclib-wallet derived the change addresses of 24 spends, with and without a recovery path.
The 18 below `derivation_count` were signed, and the 6 at it refused.
