# A stopped peer's wildcard blocked cancellation checkpoints

**Found by** a model tester (reservations), as a lead.

**Scripts** None; a unit test shows it.

**Symptom** A coordinator stopped before one of its replicas had answered it. Once its status had expired, the others wrote no checkpoint until their own restart, even after it had returned.

**Cause** A coordinator [remembers the tags](peer-checkpoint-leaks-quota.md) of an expired status that it lacks, until it or a running peer has them. A replica that has not answered is listed
as a wildcard, which no status lists again once it has.

**Fix** Wildcards are not remembered. A replica that holds a reservation has answered a coordinator, which has then listed its tag. A wildcard of a running or silent peer still blocks checkpoints.

Rejected: forgetting the tags when the number of statuses recovers, since a status does not name its sender.

**Cost** None known. Other tags that no later status repeats, such as the checksum of a truncated list that differs from this coordinator's, still block checkpoints until a restart.

**Tests** `expired_list_blocks_checkpoints_with_an_issuer_but_not_with_a_wildcard`.
