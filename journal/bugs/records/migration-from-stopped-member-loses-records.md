# A migration from a stopped member lost records

**Found by** a model tester (operator's tools).

**Scripts** `migration_from_stopped_member_loses_records`.

**Symptom** The manual said to stop the coordinator before a migration's backup. For a replicated store only `--directory` worked then, and
it exited with 0 on a member that had stopped early. Confirmed IDs were signed again.

**Cause** One member's directory cannot show that it is current, and the command only printed a warning.

**Fix** That backup needs `--accept-data-loss`. The migration stops the clients instead, and uses `--config`, which proves that the member
is current. Applying the member's log first would not have helped, since the entries had never reached it.

**Cost** A script that backs up a member with `--directory` must change.

**Tests** The script's scenario, which ends with a whole backup instead of the restore that can no longer follow.
