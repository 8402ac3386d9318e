# A delayed answer to a check was never repeated

**Found by** a model tester (reserved nonces), in the first version of the [check before a claim](closed-group-link-consumes-reservations.md).

**Scripts:** slow_check_reply_is_not_repeated.

**Symptom.** With 30 leaves that delay 1% of their replies by 250 ms, 53 of 200 sessions with reserved nonces waited for the whole delay.

**Cause.** Checks were not tracked as outstanding requests, so no parent asked for their answers again.

**Fix.** They use `Repeat`, like other requests.

**Cost.** None was measured. The p99 of channel updates [returned](../../cost-of-bug-fixes.md) from 299 ms to 61 ms.

**Tests.** The scenario. The simulator's delayed replies now include these answers.
