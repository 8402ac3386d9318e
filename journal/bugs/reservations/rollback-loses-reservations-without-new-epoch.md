# A resumed snapshot kept its epoch

**Found by** a model tester (approvals).

**Scripts** rollback_loses_reservations_without_new_epoch

**Symptom** The reservations made since the snapshot were lost, and no watcher queried them.

**Cause** The epoch is part of the memory that was restored.

**Fix** A resumed process can tell only that all of its links are dead. A node that allows counterparties therefore draws a new epoch when a
parent's link closes, unless another one is older or has been open for 5 s. Rejected: letting the parent change the epoch at a reconnection,
after which the coordinators would disagree for good.

**Cost** A full partition of a node, or a restart of its only parent, makes watchers query their reservations once.

**Tests** `epoch_changes_once_every_earlier_link_has_closed`.
