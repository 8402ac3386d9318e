# A hangup of `bench` leaks reservations

**Found by** a model, while fixing `interrupted_bench_leaks_reservations` (area devices).

**Scripts** `hangup_of_bench_leaks_reservations`.

**Symptom** After SIGHUP, all 300 reservations of a run remain at the signers. They never expire.

**Cause** `bench` releases its reservations only after a first SIGINT or SIGTERM, or an error, and does not print their IDs.

**Fix** Open. Handling SIGHUP would still leave SIGKILL, which needs a way to release the IDs of an earlier run. Neither was
attempted.

**Tests** `tests/scenarios/clients/test_hangup_of_bench_leaks_reservations.py` is expected to fail.
