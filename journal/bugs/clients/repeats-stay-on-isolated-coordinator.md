# A caller's repeats all went to the coordinator that was cut off

**Found by** a model tester (clients).

**Scripts** `repeats_stay_on_isolated_coordinator`.

**Symptom** With `timeout_ms = 400`, 15 of 15 calls of one session with a reserved nonce answered `outcome_unknown` beside two working coordinators.

**Cause** Calls changed their coordinator only every 128, and the backoff after `outcome_unknown` ended before the caller repeated.

**Fix** `outcome_unknown` ends the turn of the coordinator that gets new calls. A call keeps the turn of its submission.

**Cost** While every coordinator answers `outcome_unknown`, calls change their coordinator more often. Not measured.

**Tests** The scenario, and `callers_repeats_rotate_over_the_coordinators_that_leave_them_unknown`.
