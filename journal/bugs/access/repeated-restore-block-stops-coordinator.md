# A repeated restore block stopped the coordinator

**Found by** a model tester (the fixes to reloads, audit logs and the runbook).

**Scripts** `repeated_restore_block_stops_coordinator`.

**Symptom** After the loss of a moved store, a repeat of "A lost store" killed the recovered coordinator.

**Cause** Its guard used `-e`, which is false for a dangling link.

**Fix** The guard also tests `-L`, as do those for a lost signer and a compromised coordinator. The next step tells the operator
to move the restored store again.

**Cost** None. The restore still goes to the coordinator's own volume first.

**Tests** The scenario.
