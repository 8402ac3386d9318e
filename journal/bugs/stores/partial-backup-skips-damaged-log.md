# A partial backup hid a gap in the log or the manifest

**Found by** a model tester (backups).

**Scripts** `partial_backup_skips_damaged_log`, `partial_backup_skips_truncated_manifest`, `damaged_table_hides_lost_erasure`.

**Symptom** With one bit flipped in a table file's footer and one in the log record of an erasure, the backup named only the table file, and had the erased
signature. So did one of a store whose manifest had lost a compaction. A regression of [the backup of damaged table files](corrupt-first-key-block-prevents-backup.md).

**Cause** The verified open failed at the table file, before it reached the log. The open that tolerates damaged table files also skips to the log's next block, and took
the compaction's deleted inputs for damaged files.

**Fix** That open is followed by a check of the log's own checksums and commit numbers, which needs no table file. A gap is refused, as it is without other damage.
So is a missing table file beside an unlisted one. The write counter cannot decide this, since the missing file may hold it.
A second tester found that a lost flush and a log that ends early still passed. The write counter and the watermark are now compared too, whenever they are readable.
The list of files decides only without the counter, since it also [refuses a store that crashed during a flush](unfinished-flush-blocks-partial-backup.md).

**Cost** A torn first record of the only log is refused too, if a table file is also damaged.

**Tests** The scenarios.
