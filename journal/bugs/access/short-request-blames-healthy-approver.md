# A request without time reported a healthy approver as unavailable

**Found by** the simulator, in seed 7835.

**Scripts** None. It has not been tried with real processes.

**Symptom** Behind an overloaded coordinator, a call answered `outcome_unknown` with a healthy signer and the reason `unavailable`. Nothing was recorded.

**Cause** The attempt had queued at the coordinator, and reached the signer with 2 ms left. The signer took the expiry of its approval for a failure of its approver.

**Fix** If a request arrived with under 20 ms, the signer drops it when its approval expires, as it does any expired request. Parents already name no child that had less than that.

The first fix covered only the signer's own timer. The real driver has one too, and reports it as a failed call, which a busy signer reads first. A model found that by reading,
and a unit test confirmed it. `handle_approval` now ignores a failure at or after the approval's deadline, so the same step handles it as an expiry.
Dropping every failure of a short request would have been shorter, but would hide an approver that fails at once.

**Cost** An approver that is silent is not named by such a request. One that fails at once still is.

**Tests** `approver_that_had_almost_no_time_is_not_reported_as_unavailable` and `driver_timeout_of_a_short_request_is_not_reported_as_unavailable`.
