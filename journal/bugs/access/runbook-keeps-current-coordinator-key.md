# The runbook revoked the ceremony's coordinator key, not the current one

**Found by** a model tester (operator's tools).

**Scripts** `runbook_keeps_current_coordinator_key`, `runbook_keeps_earlier_coordinator_key`.

**Symptom** After a rotation of the coordinator's TLS key, or an earlier incident, every block of "A compromised coordinator" exited with 0, and the
children still accepted the compromised key. In a second incident the compromised directory even became the new coordinator.

**Cause** The blocks named the certificate file of the ceremony, which nothing updates.

**Fix** The CA first bundles all certificates that it has issued for coordinators, and everyone revokes that bundle. The compromised machine is no
source for it. A repeat of a finished section and a new incident look the same, so the first block fails in both, and says how to proceed.
A second tester (access) found that a repeated rotation deleted the previous certificate. The rotation now keeps numbered copies.

**Cost** `nestsig ca` keeps no list, so the CA's owner must still have each certificate.

**Tests** The scenarios, and `owners_replace_the_coordinator_and_a_signer_from_backups`.
