# A hangup of `bench` leaks reservations

**Found by** a model, while fixing `interrupted_bench_leaks_reservations` (area devices).

**Scripts** `hangup_of_bench_leaks_reservations`.

**Symptom** After SIGHUP, all 300 reservations of a run remain at the signers. They never expire.

**Cause** `bench` released its reservations only after a first SIGINT or SIGTERM, or an error, and did not print their IDs.

**Fix** SIGHUP ends the run too, unless it is ignored, as under `nohup`. A second one is no reason to exit at once, and a closed
terminal causes no panic. For SIGKILL, the run first writes all the nonce IDs that it can use to a file, which it names, and which it
deletes after its last release. Appending each ID as it is used would put a write, and its failure, into the measured path.

**Cost** 37 bytes in `TMPDIR` per planned reservation. Without a writable one, as in the container image, the run only warns.

**Tests** `test_hangup_of_bench_leaks_reservations` and `test_killed_bench_leaks_reservations`.
