# Retention trusts the clock of a store's first start

**Found by** a model, while fixing [the same fault of later starts](bug-retention-trusts-clock-of-previous-start.md) (area stores).

**Scripts** `retention_trusts_clock_of_first_start`.

**Symptom** A store is created and served with a clock that is two days ahead for all of `retention_s`, and no client uses a UUIDv7 meanwhile. After
the clock is corrected, a new UUIDv7 answers `expired`.

**Cause** The retention clock starts at the store's first position, whose time is the system's. The horizon then passes the true time, and never moves
back.

**Fix** Open. Until the correction, a coordinator cannot tell this execution from one with a correct clock, in which the horizon must advance so that an old ID
answers `expired`. Afterwards it cannot tell the correction from a clock that was wrongly set back, after which that ID must still be refused.

An attempt started the clock only at a client's first UUIDv7. That ID is then signed however old it is, against the released manual, and
`older_store_signs_expired_id` failed for that reason. A store without such IDs never deleted a position. A client on the coordinator's machine would
still confirm the wrong clock. The attempt was withdrawn.

What remains is a horizon that advances on demand, and only past the IDs that clients have used. It was not built: a lookup would have to write, also on a
full disk, and positions would need a horizon of their own, which the bookmark checks of earlier releases do not know.

**Tests** The scenario, which is expected to fail.
