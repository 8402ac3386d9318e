# Frequent epoch changes starved the watcher's scan

**Found by** a model tester, area clients.

**Scripts** `watcher_starves_during_restart_loop`.

**Symptom** While a replica restarted every 2 s, some of its lost reservations among 40,200 were not reported.

**Cause** Each epoch change rebuilt the queue in the same order, so every scan covered the same prefix.

**Fix** The queue is first in, first out, and an epoch change appends only the IDs that are not in it.

**Cost** None.

**Tests** `frequent_epoch_changes_starve_no_reservation`. The script depends on the machine's speed, so it is no scenario.
