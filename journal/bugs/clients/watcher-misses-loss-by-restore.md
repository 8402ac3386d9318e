# The nonce epoch did not change when a restore removed reservations

**Found by** a model tester (clients).

**Scripts** `watcher_misses_loss_by_restore`.

**Symptom** After `store restore` and `store recover` with a backup that lacked a tracked reservation, a running watcher reported nothing, if
the tree's top-level children also had another parent. 8f30687 has it too.

**Cause** The epoch was a digest of the children's epochs alone. A restore changed it only by accident, when a child lost the links to all its parents.

**Fix** The digest also covers the store's record of voided positions, which each coordinator reads once a second. A store without an accepted loss
has no such record, so its epochs equal those of 8f30687. Rejected: the branch's number, which repeats after two recoveries from one backup; a value per
process, which would make a watcher of 8f30687 query everything at each change of coordinator; and a scan after each outage, which misses a short one.

**Cost** One local read per coordinator and second. Not timed.

**Tests** The scenario.
