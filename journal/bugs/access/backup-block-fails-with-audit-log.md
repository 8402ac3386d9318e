# The backup block failed while the audit log grew

**Found by** a model tester (the fixes to reloads, audit logs and the runbook).

**Scripts** `backup_block_fails_with_audit_log`.

**Symptom** "What to back up" left no `directories.tar` under load.

**Cause** tar exits with 1 if a file changes while it is read, and `set -e` ended the block.

**Fix** The block accepts that status. Excluding the log was rejected, since it needs a backup too.

**Cost** The archive lacks the lines that are appended meanwhile.

**Tests** The scenario.
