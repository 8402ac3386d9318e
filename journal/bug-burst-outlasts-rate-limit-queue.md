# A burst outlasts the queue of a low rate limit

**Found by** a model tester, in the area of overload control.

**Scripts** `burst_outlasts_rate_limit_queue`.

**Symptom** With `max_signatures_per_second = 2`, 11 of 40 simultaneous sessions with reserved nonces are recorded as `nonce_lost`.

**Cause** A check fails only while requests already wait for the rate limit, so all checks of a burst pass before its first signing
request arrives. The signer then queues more requests than it can sign before their attempts expire.

**Fix** None: the bug is open. A signer could count its recently passed checks against the tokens of one attempt's timeout.

**Cost** A burst of more reserved nonces than the limit allows in about 8 s can lose the excess.

**Tests** The scenario, which is marked as a known issue. It uses a limit of 1 and a round trip of 200 ms instead of 2 and 60 ms,
at which one run lost only two nonces.
