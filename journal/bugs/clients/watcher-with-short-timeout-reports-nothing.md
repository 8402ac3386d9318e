# The watcher reported nothing with a short timeout

**Found by** a model tester, area clients.

**Scripts** `watcher_with_short_timeout_reports_nothing`.

**Symptom** A loop on `wait_for_losses` with a timeout below two round trips never returned a loss.

**Cause** The wait itself ran the poll and the queries, so each timeout cancelled them.

**Fix** A task on the client's runtime scans from the watcher's creation until it is dropped, and a wait only takes its
results. Starting the task in the first wait was rejected: Python can cancel a wait before it first runs.

**Cost** A watcher polls even while nobody waits.

**Tests** The scenario.
