# An interrupted `bench` kept its reservations

**Found by** a model tester of the clients.

**Scripts:** `interrupted_bench_leaks_reservations`.

**Symptom.** After Ctrl-C, the run's reservations filled the signers' quota for good, and their IDs were unknown.

**Cause.** Only the end of a successful run released them. An error between reserving and that point leaked them too, and the first failed release
abandoned all others.

**Fix.** A guard owns the reservations and releases them when dropped, before the slow verification. It repeats failed releases until none has
succeeded for 10 s. SIGINT and SIGTERM end the schedule; the run then reports and writes the history of what it sent, and exits with 1.
A second signal exits at once. SIGHUP is not handled, since a handler would defeat `nohup`. It still leaks, like SIGKILL.

**Cost.** With the service down, a run with reservations takes about 10 s longer to end.

**Tests.** The scenario, for both signals, and `failed_release_is_repeated_and_stops_no_other`.
