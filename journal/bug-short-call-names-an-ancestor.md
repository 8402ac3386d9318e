# A short call behind stalled attempts names an ancestor of the late leaf

**Found by** the simulator, in seed 8237 of commit 686ee2d. Open.

**Scripts** None. It has not been tried with real processes.

**Symptom** A leaf stalls while its group still supplies nonces. A call with a timeout of 655 ms answers `outcome_unknown` with `g0: late`, and not `g0/s3`.
The path is a prefix of the right one, and nothing is recorded.

**Cause** Attempts of calls with longer timeouts fill the group's window, so the short call starts no round. Its path must come from another round's report, and none
has ended yet. No probe runs, because the pool is not empty. Calls get the whole path once the first stalled attempt has expired.

**Fix** None was built. The options were:

- A probe for a full window. A group can answer it from its pools, so it does not show a leaf that is late to sign.
- A trace of the oldest stalled attempt, as for reserved nonces. That would work, but the coordinator traces only the holders in a reservation's record.
  It needs a new kind of round and a budget for it, since a full window is also the normal state under overload.
- Admitting the short call beyond the window, which is what the window must prevent.

**Cost** None.

**Tests** `short_session_behind_stalled_attempts_names_the_leaf`, which is expected to fail. The checker is unchanged, so a random seed can still fail this way.
