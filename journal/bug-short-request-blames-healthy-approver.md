# A request without time reported a healthy approver as unavailable

**Found by** the simulator, in seed 7835.

**Scripts** None. It has not been tried with real processes.

**Symptom** Behind an overloaded coordinator, a call answered `outcome_unknown` with a healthy signer and the reason `unavailable`. Nothing was recorded.

**Cause** The attempt had queued at the coordinator, and reached the signer with 2 ms left. The signer took the expiry of its approval for a failure of its approver.

**Fix** If a request arrived with under 20 ms, the signer drops it when its approval expires, as it does any expired request. Parents already name no child that had less than that.

**Cost** An approver that is silent is not named by such a request. One that fails at once still is.

**Tests** `approver_that_had_almost_no_time_is_not_reported_as_unavailable`.
