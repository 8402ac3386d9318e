# An overload lost reserved nonces

**Found by** a model tester (claims).

**Scripts** overload_consumes_reserved_nonces

**Symptom** With the 30-leaf tree on one core, sessions were recorded as `nonce_lost` against healthy groups.

**Cause** A window only estimates the delay, and an attempt that missed the deadline of its call was recorded as lost.

**Fix** The attempt has its own timeout, which is at least eight times what a window queues. See [the
design](closed-group-link-consumes-reservations.md).

**Cost** A late attempt holds its slot longer.

**Tests** The scenario, and `attempt_outlives_its_call`.

The scenario's load has [almost no goodput](../blame/unlimited-checks-collapse-goodput.md). If it signs nothing, the scenario continues at lower rates.
That set-up failed in 1 of 16 runs: attempts outlive their calls, so the next `bench` could not reserve, and started no session. It now waits for that backlog.
