# A corrupt frame in an older segment of the Raft log sets no metric

**Found by** a model tester.

**Symptom** A member with one changed bit in an older segment starts, and `nestsig_store_damaged` stays 0. When it leads and a lagging member needs that entry, it stops Raft, logs
"reopening its storage once it has space", and rejoins with the same log. Another member then leads, and no record is lost. The manual says that start-up fails with a damaged log.

**Cause** `RecoveredLog::read_directory` reads at most the last two segments. A later failure of `Segment::read_page` only stops the replica, and `Member::is_damaged` asks only the record database.

**Fix** **Open.** Remember a corrupt frame, and report it in `nestsig_store_damaged`. Purge the log up to it if those entries are applied, so that a lagging member gets a snapshot. Correct the manual's sentence.

**Tests** The scenario corrupt_old_log_segment_is_unreported is expected to fail.
