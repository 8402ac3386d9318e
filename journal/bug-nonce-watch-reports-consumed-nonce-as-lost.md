# `nonce watch` printed `lost` for a reservation that had signed

**Found by** a model tester (clients).

**Scripts** nonce_watch_reports_consumed_nonce_as_lost

**Symptom** A watched reservation was consumed and deleted by retention. The next change of an epoch made the command print it as lost, which costs a
needless reconnection.

**Cause** A watcher takes `expired` for a loss. The command's end check read only the first open reservation, and did not untrack the ones that had
ended.

**Fix** The end check reads all reservations in turn, and untracks each that has ended. The manual tells a library's callers to do the same.

**What remains** has no fix. A reservation may end and be deleted between two queries. In one execution a session consumes it, and in another a
different client's query finds it lost. After the deletion both stores are equal, and answer `expired`. The watcher must report the second, or a
channel would rely on a nonce that no session can use, so it reports both.

**Cost** The command sends up to 256 queries per second instead of one.

**Tests** The scenario. Its case that starts the command after the deletion is an expected failure.
