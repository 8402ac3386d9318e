# A stolen TLS key survived the runbook

**Found by** a model tester (operator's tools).

**Scripts** `stolen_signer_key_survives_runbook`, `stolen_coordinator_key_survives_runbook`.

**Symptom** The old key could still freeze its signer, or reach its coordinator's replication port.

**Cause** A node trusts certificates with its own name, and the runbook revoked the key only at other nodes.

**Fix** The node and each of its replicas revoke it too, and so does a rebuilt coordinator. Rejected: revoking in `certificate
install`, which would cut off a replica that still shares the old key during an ordinary rotation.

**Cost** One more command.

**Tests** `runbook::owners_handle_a_slow_leaf_a_full_disk_and_a_stolen_key`,
`runbook::owners_replace_the_coordinator_and_a_signer_from_backups`.
