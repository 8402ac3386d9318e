# The limit on long polls starved watchers

**Found by** a model tester (clients).

**Scripts** poll_limit_starves_watchers

**Symptom** With one watcher for each of 2,000 trees, 98 to 290 had reported nothing 10 s after a signer's restart.

**Cause** A poll took one of its identity's 1,024 leases before the epochs were compared, so it was `overloaded` even if it would have returned at
once. The holders renewed their leases immediately.

**Fix** The limit denies only the wait. A poll whose epoch has changed is answered, and one with `wait_ms = 0` or without `known_epoch` needs no
lease. That suffices for existing clients. After `overloaded`, a watcher now also polls without a wait, once per second for a minute, because each
rejection is a line of the audit log.

Answering early with the same epoch was rejected: a hand-written loop would spin.

**Cost** A rejected poll costs one query. A watcher notices a change up to 1 s later in the minute after `overloaded`.

**Tests** The scenario, which holds all leases with polls of another tree so that the outcome does not depend on timing,
 and `long_polls_are_freed_when_their_client_leaves`, whose rejected poll now has `wait_ms = 1` instead of 0.
