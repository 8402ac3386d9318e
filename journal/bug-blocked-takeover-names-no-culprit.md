# A blocked takeover names no culprit

**Found by** a model tester (reservations).

**Scripts** `blocked_takeover_names_no_culprit`.

**Symptom** One of three coordinators is killed after sending an attempt, and a holder is then frozen. All 15 repeats with the default timeout
answered `outcome_unknown` without a culprit. A session also signs up to 8 s after its holder has recovered. A regression of 8b35fe4, which is kept
because the bug that it fixed lost the reservation.

**Cause** The verdict arrives after the wait for the earlier attempt, when the call is already answered. The next run starts at generation 0, clears
the culprit, and waits again.

**Fix** Open, and not attempted. A coordinator could remember for the session that the claim's timeout has passed, together with the verdict.

**Tests** The scenario is expected to fail.
