# Without a coordinator, the CLI ignored its timeout

**Found by** a model tester, area clients.

**Scripts** `cli_ignores_timeout_without_coordinator`.

**Symptom** `sign --json --timeout-ms 500` took 5 s with a paused coordinator, gave up at once with a stopped one, and
printed no JSON.

**Cause** The CLI connected before the call, outside its timeout, and a connection error is no API error.

**Fix** Calls wait for the connection, as in Python. That exposed two faults of waiting calls: one with the minimum timeout
was never sent, and an invalid timeout was replaced by the remaining time. A call's first copy now gets at least the minimum,
within the grace period, and the client checks the range itself. Batch methods had the same symptom, one timeout per 256
items; they now start no more calls after 256 consecutive timeouts.

**Cost** With all coordinators stopped, a command fails after its timeout instead of at once, and `nonce watch` waits for
them.

**Tests** The scenario, `call_with_the_minimum_timeout_waits_for_the_first_connection` and
`outage_costs_at_most_two_timeouts`.
