# A reload charged waiting requests again

**Found by** a model tester (operator's tools).

**Scripts** `reload_charges_rate_limit_again`.

**Symptom** SIGHUP with an unchanged file made sessions below the rate limit lose their reserved nonces.

**Cause** Setting a policy sent every waiting request through the whole decision again.

**Fix** A request pays once, and one approver decides it once. The enrollment and the other rules have no side effect, so one
function checks them at admission, at a reload, after the witness and after the audit log. Only a changed approver is asked again.

**Cost** Up to two more checks per signature, each a few hash lookups.

**Tests** `policy::unchanged_policy_neither_charges_nor_asks_again` in nestsig-node.
