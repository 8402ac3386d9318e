# The watcher missed a loss in a renamed tree

**Found by** a model tester, area clients.

**Scripts** `watcher_misses_loss_in_renamed_tree`.

**Symptom** A watcher tracked a reservation of another tree than its own. After that tree was renamed, it neither reported a loss nor failed.

**Cause** It learned names only from queries, and started queries only when an epoch changed. A rejected poll has no epoch.

**Fix** The first rejection counts as a change, which also covers a removed tree or permission. That alone leaves a gap while only
some coordinators have reloaded, since the queries may all reach the others. A coordinator that rejects a name is therefore also
asked about one reservation of that tree, until none has the name.

**Cost** One scan per coordinator after a renaming. A rejected name is polled once per second instead of five times.

**Tests** The scenario, and `test_watcher_misses_loss_during_rolling_rename` in its file.
