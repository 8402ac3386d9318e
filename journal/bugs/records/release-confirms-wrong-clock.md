# A release let a wrong system time advance the horizon

**Found by** a model tester (core).

**Scripts** `release_confirms_wrong_clock`.

**Symptom** A coordinator's clock stepped a day ahead early in retention's waiting period, and a reservation was released. The horizon later ran
86,381 s ahead, so recent sessions and all new UUIDv7 IDs answered `expired` for good. A regression of the cancellation log.

**Cause** Retention took the time in every key that was read as a client's. The log's keys carry the coordinator's own time, and its replay reads them.

**Fix** Only the reads of the state machine count, which names no key but those of its calls' IDs.

**Cost** None.

**Tests** The scenario.
