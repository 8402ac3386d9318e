# A blocked takeover names no culprit

**Found by** a model tester (reservations).

**Scripts** `blocked_takeover_names_no_culprit`.

**Symptom** One of three coordinators is killed after sending an attempt, and a holder is then frozen. All 15 repeats with the default timeout
answered `outcome_unknown` without a culprit. A session also signs up to 8 s after its holder has recovered. A regression of 8b35fe4, which is kept
because the bug that it fixed lost the reservation.

**Cause** The verdict arrives after the wait for the earlier attempt, when the call is already answered. The next run starts at generation 0, clears
the culprit, and waits again.

Seed 4700 of the simulator showed the same wait for a claim that the repeat's own coordinator had abandoned.

**Fix** A coordinator remembers the latest 65,536 claims that it has abandoned or seen time out, and a later run passes them at once. Each repeat checks the holders again, so it names
only a fault that lasts, and signs as soon as that has ended. Several abandoned claims of one session no longer add their timeouts to every repeat.

The wait also counted each read of the session's record as 50 ms, so a tester's takeovers took 31 s on a slow store. It now counts the elapsed time, up to 1 s for each successful read.

Rejected: remembering the verdict too, which would name a holder that has recovered; and a record of the timeout, which a full store could not take.

**Cost** Each coordinator still waits once for a claim of another, and again after its own restart.

**Tests** The scenario, `repeats_wait_only_once_for_an_abandoned_claim`, `slow_reads_do_not_prolong_the_wait_for_an_abandoned_claim` and `coordinator_does_not_wait_for_a_claim_that_it_has_abandoned`.
