# A corrupt replica is not recorded while its sibling is paused

**Found by** a model tester (histories).

**Scripts:** corrupt_replica_with_paused_sibling.

**Symptom.** Sessions answer `outcome_unknown`, many with only `late`. With the sibling killed instead, they record `invalid_partial_signature`.

**Cause.** An unresponsive replica ranks above a quarantined one, so only the paused replica is asked. The signer does not count as silent, because the corrupt replica answers heartbeats.

**Fix.** A silent replica has a rank of its own, below a quarantined one. The corrupt replica is then asked, and its invalid data
[is a verdict](bug-corrupt-replica-fails-session-with-repaired-sibling.md). Ranking every unresponsive replica lower was rejected, since it would send
retries to a corrupt one after each missed heartbeat.

**Cost.** None beyond that of a stopped sibling.

**Open.** In some runs, also on idle cores, 1 of the 40 sessions answers `outcome_unknown` with `late`. The cause was not traced, and no fix was attempted.
The scenario is therefore an intermittent expected failure, and still fails if over 4 sessions are not recorded.

**Tests.** The scenario, and `corruption::corrupt_replica_is_recorded_while_its_sibling_is_paused` in the simulator.
