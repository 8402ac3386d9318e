# Too little space for the Raft log's conversion stopped a member

**Found by** a model tester.

**Symptom** An upgraded member with a log of 45 MB and 20 MiB free exited with "No space left on device". With a full disk it answered lookups.

**Cause** The space that a start needs omitted the copy of the earlier log's table files.

**Fix** It includes them, so the member opens read-only, and converts the log once there is space.

**Rejected** Reopening read-only after the failure would fill the disk again at each attempt.

**Cost** None.

**Tests** `test_conversion_without_space_stops_member.py`.
