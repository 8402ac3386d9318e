# Reservations kept returning to a slow replica

**Found by** the fault harness with channel updates, after 215 s.

**Symptom** One replica of a group delayed every reply by 250 ms, and its sibling was healthy. For 2 s, 30 reservations answered `outcome_unknown`, and 29 of them
named that group with `nonce_lost`. Later reservations waited behind them for up to 1.9 s.

**Cause** A round fails once its replica has missed two heartbeat ticks, so that the retry can ask the sibling. Nothing recorded that. Each delayed frame made the replica healthy
again, and the retries returned to it. The sibling ranked lower, probably for a round that it had failed during a signer's pause 7 s earlier. The failure also had the reason of a closed link.

**Fix** The stall counts as a refusal, so the replica with the oldest refusal is asked next, and its reason is `late`. Counting it as a timeout gave the same latencies.
That ranks below a refusal, though, so one pause of 100 ms would have kept the retries at a refusing sibling for 10 s.

In the simulator, with delays of 250 and 400 ms and four seeds, the slowest reservation took 0.38 to 1.42 s before, and takes 0.15 to 0.16 s.

**Tests** `reservations_do_not_return_to_a_replica_that_has_stalled_them` in the simulator.
