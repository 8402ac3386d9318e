# `freeze` succeeded while another replica signed

**Found by** a model tester (policies and freezes).

**Scripts** `freeze_misses_later_replica`, `freeze_misses_replica_after_restore`.

**Symptom** With three replicas from the manual, `freeze` beside the second exited with 0, and the third signed. So did a replica that was added after
the backup from which its sibling was restored.

**Cause** The command read only the local `descriptor.toml`. The witnesses did not pass the freeze on, since the manual gives each replica its own.

**Fix** Each replica keeps a link to the addresses in its descriptor and `[replication]`, and both ends exchange those lists twice a second. The
command asks every replica that it freezes for the addresses that it knows, freezes those too, and fails with the ones that do not confirm. A replica
that starts asks its siblings first, and starts frozen if one is.

**Rejected** Asking the parents, or passing the freeze through them: an owner freezes when the coordinator is compromised, and it could then hide a
replica. Freezing a running replica over these links: `unfreeze` resumes one replica at a time, so they would freeze each other again. Writing learned
addresses into the descriptor: a restored copy that is started as a test would stay there.

**What remains** Two replicas of which neither lists the other, and that no running replica links, stay unknown to each other. So does a replica that
was cut off ever since its sibling's last start or reload. Replicas of ceed05a4 list nothing.

**Cost** One idle connection for each listed sibling. A start waits up to 2 s for a silent sibling, and `freeze` returns no earlier than 2.5 s after a
replica's start or reload, although it applies at once. A lost address in any replica's files now fails the command.

**Tests** The scenarios, and `test_replica_starts_beside_frozen_sibling.py`.
