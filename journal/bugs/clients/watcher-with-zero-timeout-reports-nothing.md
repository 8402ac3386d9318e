# Python's watcher reported nothing with a timeout of 0

**Found by** a model tester, area clients.

**Scripts** `watcher_with_zero_timeout_reports_nothing`.

**Symptom** At least 19 of 20 watchers returned nothing in five polls, seconds after they had found a loss.

**Cause** A task on the runtime's thread took the losses, and the caller cancelled it before it had run. If it ran just afterwards,
the losses were tracked again, and needed another query.

**Fix** The task only waits. The caller's own thread takes the result, before and after each wait, so no timeout or cancellation
can hold a loss.

**Cost** None measured.

**Tests** The scenario.
