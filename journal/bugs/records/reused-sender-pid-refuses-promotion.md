# A reused process ID refuses a correct promotion

**Found by** a model tester (area records).

**Scripts** `reused_sender_pid_refuses_promotion`.

**Symptom** A PostgreSQL primary in its own PID namespace restarts together with its synchronous standby while no coordinator is connected.
The standby's later promotion is refused, without an earlier warning.

**Cause** The list of successors identified a WAL sender by its process ID. The new sender got the same ID, so the list kept the
standby's former start time. The fix of `cascading_standby_is_second_primary` introduced this.

**Fix** A sender is identified by its `backend_start`. Adding the primary's start time would miss an ID that repeats without a restart.

**Cost** Only a role with `pg_read_all_stats` sees that column. A coordinator whose role lacks it now empties the list, and logs the warning.

**Tests** The script's scenario.
