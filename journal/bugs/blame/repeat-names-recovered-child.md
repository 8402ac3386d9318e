# A call named a child that had failed once, not the one that failed it throughout

**Found by** a model tester (backups and blame).

**Scripts** `repeat_names_recovered_child`, `hedges_multiply_lost_time`.

**Symptom** One attempt lost 0.3 s to a crash of `a`, and the other 11 s went to an unavailable approver of `b`. The call named `a`, as on 8f30687,
and so did a later repeat. Nothing was recorded.

**Cause** The single longest failed attempt counted, so quick failures with long back-offs never did.

**Fix** Sessions and reservations sum the time per child, with the waits after its failures. A repeat names the child of the latest failure.
The first version counted concurrent hedges separately, as a second tester (links) found. It now takes the union of their periods.

**Cost** None measured.

**Tests** The scenarios.
