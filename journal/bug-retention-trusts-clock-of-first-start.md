# Retention trusts the clock of a store's first start

**Found by** a model, while fixing [the same fault of later starts](bug-retention-trusts-clock-of-previous-start.md) (area stores).

**Scripts** `retention_trusts_clock_of_first_start`.

**Symptom** A store is created and served with a clock that is two days ahead for all of `retention_s`, and no client uses a UUIDv7 meanwhile. After
the clock is corrected, a new UUIDv7 answers `expired`.

**Cause** The retention clock starts at the store's first position, whose time is the system's. The horizon then passes the true time, and never moves
back.

**Fix** Open. Requiring a client's UUIDv7 as evidence was rejected, because a store without such IDs would never answer `expired`. Nothing else was
attempted.

**Tests** The scenario, which is expected to fail.
