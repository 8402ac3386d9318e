# Backups of a damaged store fail closed

**Problem** A backup also reads a store that does not open. It had two outcomes, a partial file or none, and chose by looking for signs of a lost write. Each sign could be
missing, or mislead:

| Script | Damage | Result in 21bc6881 |
|---|---|---|
| `partial_backup_skips_missing_log` | The log, and the table file with the commit number | An erased signature was restored. |
| `partial_backup_misses_lost_flush` | The manifest's last flush, and the table file with the write counter | The same |
| `partial_backup_accepts_foreign_table` | Another store's table file, and one bit of a footer | The other store's signature was restored. |
| `unfinished_flush_blocks_partial_backup` | A crash during a flush, and a lost table file | No file, since the flush looked like a truncated manifest |

**Options**

| Option | Verdict |
|---|---|
| More signs, such as the manifest's oldest log number, or a count of the logs before an unlisted file | Not built. Two earlier rounds of them left these four bugs, and none tells an interrupted compaction from a lost one. |
| No backup of a store that does not open, as in 8f30687 | One bad footer loses every record since the last backup. |
| Withhold all results after any damage | Simplest, but the operator would need the override for a corrupt index too, and learn to pass it always. |
| Leave unverified results out of the file | A scheduled backup would discard the last copy of a signature, perhaps just before the disk dies. |
| **Write everything, mark the file, and withhold at the restore** | Chosen. It also covers the partial files of 21bc6881, whose marker now means "unverified". |

**Design** Results count as verified only if the log is intact up to the watermark, the commit number and the write counter are readable and agree, and every listed table
file has the unique ID that the manifest lists. Otherwise a restore gives each ID an unreadable value, so it is neither answered nor signed again.

RocksDB's own comparison of unique IDs is all or nothing, and a rebuilt file fails it. It also never reaches a foreign file of another size, which looks like a bad footer and was
then rebuilt. So `table_identity.rs` derives the ID itself. An intact file with another ID counts as missing, even with `--include-unverified-results`.

**Cost** One truncated table file withholds all results, since its ID was in the lost end. Table files that a truncated manifest omits are not read, so their IDs are missing
from the backup; `store recover` closes those.

**Tests** The scenarios of those names, and `damaged_tables.rs`.
