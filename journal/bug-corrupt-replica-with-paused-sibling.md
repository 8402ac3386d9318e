# A corrupt replica is not recorded while its sibling is paused

**Found by** a model tester (histories).

**Scripts:** corrupt_replica_with_paused_sibling.

**Symptom.** Sessions answer `outcome_unknown`, many with only `late`. With the sibling killed instead, they record `invalid_partial_signature`.

**Cause.** An unresponsive replica ranks above a quarantined one, so only the paused replica is asked. The signer does not count as silent, because the corrupt replica answers heartbeats.

**Open.** Invalid data [is a verdict](bug-corrupt-replica-fails-session-with-repaired-sibling.md) once the sibling is silent, but the corrupt replica is rarely asked then.
Ranking every unresponsive replica lower would send retries to a corrupt one after each missed heartbeat. A separate rank for a silent replica is the likely fix, and was not tried.

**Tests.** The scenario, which is expected to fail.
