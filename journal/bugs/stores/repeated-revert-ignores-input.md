# A repeated `store revert` ignored its input

**Found by** a model tester.

**Scripts** `repeated_revert_ignores_input`, `leftover_marker_recovers_older_copy`.

**Symptom** After a failed run, a repeat with another `--input` recovered the first one, or whatever was in the directory, and exited with 0.

**Cause** The command installed the backup before its recovery, and two marker files told a repeat to skip the restore.

**Fix** It recovers the backup under the temporary name, and installs it last. A repeat starts again from its own input, which [the witnesses now
allow](../records/repeated-recovery-closes-all-ids.md), so `NAME.unrecovered` is gone. A finished run is recognized by a digest of the input and the options in
the store, which must also open and be current. The repeat prints the `repeated_erasures` line again.

**Rejected** Checksums in the marker file. They say nothing about a directory that was replaced since.

**Cost** The input is read once more, and a repeat restores it again.

**Tests** The scenarios, and `revert_continues_from_each_step`.
