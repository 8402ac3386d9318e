# `certificate revoke` and `pin` succeeded without effect

**Found by** a model tester (operator's tools; earlier reports).

**Scripts** `revoke_succeeds_without_effect`, `concurrent_pins_lose_updates`.

**Symptom** With a configuration of another name, the revocation went to a file that no node reads. Concurrent commands lost each
other's changes.

**Cause** Any directory with a TLS key counted as an approver's, and `pin` took no lock.

**Fix** A revocation goes into every configuration and cluster file in the directory, and into `revoked-keys.txt` only if that
exists; `init approver` creates it. Without any, the command fails. From a bundle it revokes every node's certificate, but no
issuer after the first certificate. Editing commands lock the directories of their files' link targets. `dev up` locks a file
instead of its directory, which would otherwise block them.

**Cost** An existing approver's directory needs an empty `revoked-keys.txt`.

**Tests** `certificates::revocation_reaches_every_configuration_and_covers_every_node_of_a_bundle`,
`certificates::concurrent_pins_and_revocations_through_a_link_all_last`.
