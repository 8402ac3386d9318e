# Retention trusts the clock of a store's first start

**Found by** a model, while fixing [the same fault of later starts](retention-trusts-clock-of-previous-start.md) (area stores).

**Scripts** `retention_trusts_clock_of_first_start`.

**Symptom** A store is created and served with a clock that is two days ahead for all of `retention_s`, and no client uses a UUIDv7 meanwhile. After
the clock is corrected, a new UUIDv7 answers `expired`.

**Cause** The retention clock starts at the store's first position, whose time is the system's. The horizon then passes the true time, and never moves
back.

**Fix** Only a time that both a client's UUIDv7 and the system time have reached starts the clock and its waiting period.

| Option | Result |
|---|---|
| Start at the store's creation or first position | The bug. One clock is the only evidence. |
| A horizon that passes only deleted IDs | Not built. New IDs work again after the correction, but the wrong clock still deletes confirmed records at once. The sweep would need a second horizon for the coordinator's own keys. |
| **Start at a client's first UUIDv7** | Chosen. It was withdrawn once, because a store without such IDs kept all its positions. Store witnesses need no positions. |

A client that shares the wrong clock for a whole `retention_s` still confirms it. No rule can tell that from correct clocks.

**Cost** Nothing expires until `retention_s` after the first call with a UUIDv7, so an old, unused ID can be signed until then. A store without such calls keeps its
log of cancellations.

**Tests** `wait_starts_at_the_first_id_of_a_client`, and the scenario. Its set-up no longer requires the horizon to advance.
