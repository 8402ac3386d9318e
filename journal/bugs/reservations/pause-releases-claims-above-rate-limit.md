# A pause of one leaf cost reserved nonces at another's rate limit

**Found by** a model tester (reserved nonces), in the first version of the [check before a claim](closed-group-link-consumes-reservations.md).

**Scripts:** pause_releases_claims_above_rate_limit.

**Symptom.** At 45 sessions/s under a limit of 50, a pause of 1.5 s lost 19 of 225 nonces.

**Cause.** The sessions waited in their checks, and then reached the limited signer together.

**Fix.** A request with a reserved nonce waits for the rate limit. A [far larger burst](../blame/burst-outlasts-rate-limit-queue.md) still lost nonces, until checks booked the limit.

**Cost.** Such requests hold their slots longer.

**Tests.** The scenario.
