# A client in a forked child inherited held locks

**Found by** a model tester, area clients.

**Scripts** `client_in_forked_child_hangs`, `client_in_forked_child_never_connects`.

**Symptom** If the parent had a client too, a worker's new client sometimes hung past every timeout, or never connected to a
host name.

**Cause** A thread of the parent held the key cache's lock, or had a name lookup in progress. The child inherits that state
without the thread.

**Fix** Python's fork hooks call `prepare_fork`, which waits for verifications and lookups and suspends new ones. This also
covers the one-time initializers that verification runs, and the resolver's own locks, which resetting our two tables in the
child would not. A lookup that takes over a second is forgotten in the child. `parking_lot` has a process-wide table of locks
as well, so the extension no longer contains it: only `nestsig-runtime` enables that feature of Tokio.

**Cost** A fork waits for one batch of verifications, and up to 1 s for a slow name server. Each submission with a pin and
each batch takes a read lock.

A [later fix](fork-interrupts-first-client.md) covers the initializers that a connection runs.

**Tests** Both scenarios.
