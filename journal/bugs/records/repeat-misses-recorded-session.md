# A repeat waited behind a stalled call, although its session was recorded

**Found by** a model tester (histories).

**Scripts:** repeat_misses_recorded_session.

**Symptom.** A call stalled on one coordinator, and another coordinator signed its session. Repeats on the first answered `outcome_unknown` until the stalled call ended, while lookups there returned the signature.

**Cause.** A call that waits for another with its ID did not read the store until that one had ended.

**Fix.** It reads linearizably on arrival. The stalled call [reads again](repeated-reservation-fails-on-follower.md) before its own error.

**Cost.** One read per waiting repeat.

**Tests.** The scenario.
