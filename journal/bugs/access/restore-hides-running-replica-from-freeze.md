# A restore hid a running replica from `freeze`

**Found by** a model tester (the fixes to reloads, audit logs and the runbook).

**Scripts** `restore_hides_running_replica_from_freeze`.

**Symptom** `freeze` exited with 0 while another replica signed.

**Cause** `backup restore --address` took a descriptor's only address for the lost one, but the backup can be older than the
replica that it replaces.

**Fix** That change is undone: a restore removes no address. Probing the old address was rejected, because a replica that is
stopped or cut off would return unfrozen.

**Cost** The owner must [name the lost address](moved-signer-cannot-confirm-freeze.md).

**Tests** `ceremony::replica_from_a_backup_stays_frozen_and_is_in_its_descriptor`, and the scenario, which unlike the script
accepts no warning as a fix.
