# A fork during a process's first connection left the child's clients hanging

**Found by** one run of the whole suite, and traced by a model.

**Scripts** `client_in_forked_child_never_connects`.

**Symptom** Rarely, a Python worker's new client never connected and ignored its timeout. The host name in that scenario was a wrong
guess: only the first of its 200 forks could fail, so it passed 40 of 40 runs. With a new parent for each trial and an IP address,
6 of 942 parents had such a worker.

**Cause** In all six, `gdb` showed the worker's I/O thread in `Once::call`, inside a connection attempt. The parent's I/O thread had been
running that one-time initializer at the fork.

**Fix** The fork hook suspends each client's I/O thread between two tasks. The client now has a current-thread runtime on a thread of its own,
which also drops the tasks of a closed client. None of 2,280 parents had a hanging worker afterwards. Rejected: running the known
initializers at import, which misses those of dependencies; and blocking a Tokio worker with a task, which misses a client that is
closing, or is created between the hook and the fork.

**Cost** A fork waits for the tasks that are running. At 1,000 sessions/s the client used 0.404, 0.373 and 0.379 ms of CPU per session, against
0.382, 0.371 and 0.396 ms before (debug builds, alternating runs of 3 s).

**Tests** The scenario `fork_interrupts_first_client`, and the script's.
