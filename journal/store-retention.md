# Retention

## Deleting

A compaction filter would delete for free, but sees one record at a time. Whether a reservation or a partial
signature may go depends on a second record, and deleting a consumption before its reservation would revive it.
A sweep above the stores reads related records and deletes them in one write, on PostgreSQL too.

It cannot race with a late completion: the horizon advances first, and then refuses that insert. Consumptions
are exempt, since a reservation of any age must still sign.

## The clock

A wrong horizon is irreversible: a year ahead, it would refuse every new ID for a year.

| Option | Result |
|---|---|
| System time | One jump deletes everything. |
| Bounded by the clients' IDs | An idle store never expires, and clients may share the wrong time source. |
| Readings that count only after a period of uptime | Enabling 90 days frees nothing for 90 days. |
| Monotonic rate with a slow catch-up | Deletes early for as long as the clock is wrong. |
| **Monotonic rate, stored with the horizon** | Chosen. Downtime only keeps records longer. |

That left the clock's first reading to the system time. [Its fix](bugs/records/retention-trusts-clock-of-previous-start.md) uses the second and third options for the start,
and [only a client's ID](bugs/records/retention-trusts-clock-of-first-start.md) starts the clock.

## Measurement

[store-growth](store-growth.md#figures-of-a-large-store) has the figures. Running the four clusters at once was meant to give them equal noise. It
also raised the empty store's p99 to 412 ms, which hides any small absolute cost. Runs in sequence would be sharper.
