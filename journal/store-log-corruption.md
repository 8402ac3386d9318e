# Distinguishing log corruption from a torn tail

## Problem

Start-up must fail if an acknowledged record is damaged, and succeed if power was lost during an
unacknowledged write. Both leave an invalid record in RocksDB's write-ahead log.

## Options

The behaviour of the modes is from `db/log_reader.cc` of RocksDB 11.8.1.

| Option | Torn tail | Damage to a synced record |
|---|---|---|
| `PointInTime` (the default) | starts | silently drops everything after it |
| `AbsoluteConsistency` | refuses to start | detected, except truncation at a record boundary or a zeroed header |
| `TolerateCorruptedTailRecords` | refuses if pages were written out of order | as above, and also misses a damaged length in the last 32 KiB |
| `PointInTime` and a watermark | starts | detected |

The log alone does not say how much of it was acknowledged, so the chosen option stores that in a
separate file. Syncing the file on every commit would add a second sync to each. It is written on every
commit and synced once a second: exact after a process crash, a lower bound after power loss.

The check opens the database read-only first, because a writable open deletes the damaged log. The log
is therefore replayed twice. Start-up took 0.1 to 0.8 s with up to one 32 MiB memtable to replay.

## Wrong guesses

1. *RocksDB's sequence number can be the watermark.* The manifest also records the latest sequence
   number, including that of unflushed writes, so a manifest update after the last write could hide
   the loss of the log. Each synced batch now stores its own commit number as a key.
2. *`PointInTime` stops at the first invalid record.* With one 32 KiB block zeroed between two record
   boundaries, start-up succeeded: the reader skips the block and replays the later records.
3. *Replay always terminates.* The test that damages each field of each record did not finish. If a
   flipped bit makes a record type "recyclable", the reader returns `kBadRecord` without consuming input.

A scan of the record headers fixes the last two. It cuts the log at the first invalid type, in a copy
for the check and in place only after the check has passed.

## Failed syncs

After a failed write or sync, the store accepts no write until it has closed and reopened the
database. Retrying the sync is unsafe, since Linux marks the failed pages as clean. Recovery instead
copies what it replays into a new, synced table file. The tests inject errors with an `LD_PRELOAD`
library, so production code has no fault hooks. One manual run filled a 200 MB tmpfs under 40,000
records/s: writes failed, and resumed by themselves when the space was freed.
