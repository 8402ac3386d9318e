# `backup save` failed for an approver

**Found by** a model tester.

**Scripts** `backup_save_rejects_approver`.

**Symptom** The command reported a missing `config.toml`, although the runbook lists the approver.

**Cause** Only a client could lack that file.

**Fix** Any directory with a TLS key is archived. Every archive omits SQLite databases with their logs, and says so, because an old copy of an approver's state
or of a channel database is unsafe.

**Rejected** Reading `state_file` from the approver's configuration, whose name is the owner's choice. A channel service has no such file.

**Cost** A client's archive no longer has a SQLite file that is in its directory.

**Tests** The scenario.
