# A narrowed policy did not stop a waiting signature

**Found by** a model tester (reloads).

**Scripts** `narrowed_policy_releases_waiting_signature`.

**Symptom** A signature that waited for a witness was sent after a reload had forbidden it.

**Cause** Only a freeze was checked at that point.

**Fix** See [the rule for waiting requests](reload-charges-rate-limit-again.md).

**Cost** A signature that is already computed when the approver changes [waits for the new one](changed-approver-loses-reserved-nonces.md).

**Tests** `policy::restriction_stops_a_signature_that_awaits_its_witness` in nestsig-node.
