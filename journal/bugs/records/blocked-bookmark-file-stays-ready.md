# A blocked bookmark file leaves the coordinator ready

**Found by** a model tester (records). It was a regression of [the wait for a bookmark](../../store-answer-after-bookmark.md), which syncs that file.

**Scripts** `blocked_bookmark_file_stays_ready`.

**Symptom** The syncs of `bookmark_file` hang. `/ready` stays 200, a shared store returns no record while the children are down, and SIGTERM has no effect.

**Cause** The write had no timeout, and the process waited for its thread before exiting.

**Fix** A write counts as failed from 3 s on until it completes, and every role's exit waits at most 3 s for a blocked thread.

**Cost** A coordinator whose file syncs that slowly is not ready.

**Tests** The scenario.
