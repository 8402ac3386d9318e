# A corrupt replica is not recorded while its sibling is paused

**Found by** a model tester (histories).

**Scripts:** corrupt_replica_with_paused_sibling.

**Symptom.** Sessions answer `outcome_unknown`, many with only `late`. With the sibling killed instead, they record `invalid_partial_signature`.

**Cause.** An unresponsive replica ranks above a quarantined one, so only the paused replica is asked. The signer does not count as silent, because the corrupt replica answers heartbeats.

**Fix.** A silent replica has a rank of its own, below a quarantined one. The corrupt replica is then asked, and its invalid data
[is a verdict](corrupt-replica-fails-session-with-repaired-sibling.md). Ranking every unresponsive replica lower was rejected, since it would send
retries to a corrupt one after each missed heartbeat.

**Cost.** None beyond that of a stopped sibling.

**A remainder.** One or two of 40 sessions still answered `late`, in 16 of 96 simulated runs. All their attempts had gone to the paused replica before it was
silent, and at their expiry the corrupt one counted as working. An expiry at a silent replica is now a verdict if each sibling is silent too, or has sent invalid data
during the round or 250 ms before it, and no valid signature since. Failing the round as soon as its replica is silent was rejected: the retry would
record a failure although the pause may end within the call.

**Tests.** The scenario, and in the simulator `corrupt_replica_is_recorded_while_its_sibling_is_paused` and
`session_is_recorded_when_a_corrupt_replica_leaves_it_to_a_paused_sibling`.
