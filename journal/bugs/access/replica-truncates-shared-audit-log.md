# A replica truncated the original's audit log

**Found by** a model tester (reloads).

**Scripts** `replica_truncates_shared_audit_log`.

**Symptom** On a full volume, released signatures had no line.

**Cause** `backup replicate` kept an absolute path, and a failed write truncated the file to a length from before the other
process's write.

**Fix** A replica's log is in its own directory, and the command says so. Each write holds the file's lock, so a shared file loses
nothing either. Holding the lock for a process's lifetime would have stopped deployments that share a file today. A file that is
no audit log, such as a key, is refused.

**Cost** Four more system calls per write.

**Tests** `audit_log::tests` in nestsig-host, `ceremony::replica_from_a_backup_stays_frozen_and_is_in_its_descriptor`.
