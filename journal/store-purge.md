# Purges and backups in proportion to changes

## Problem

One erasure made the hourly purge rewrite the whole store, and every backup read all of it.

## Purge

| Option | Result |
|---|---|
| Compact the key range of each erasure | With random IDs, an hour of erasures touches every file. Kept for values that 9d3e81e wrote. |
| A column family for tombstones | The live sessions, which are most of the store, are still rewritten. |
| **Values in insertion order, behind pointers** | Chosen. Recent erasures touch recent files for any ID, and an old one costs one or two 32 MiB files. It costs a pointer and a second entry per record. |

Only the last was built. A test of the restart path then found an erased value that survived its purge: RocksDB
moves two files to the last level unmerged if they share only a boundary key. The purge now merges such keys.

## Size of a channel update

| Step | Bytes with UUIDv7 | With UUIDv4 |
|---|---|---|
| Finished reservations lose their parts, and tombstones their public key | 456 | 540 |
| The funding key is derived, the claim keeps half an attempt ID, and blocks are 16 KiB | 410 | 486 |
| The purge also rewrites files that hold only deletion markers | 386 | 461 |

The second row's changes were not measured one by one. The public nonce stays, because `GetNonce` returns it.
Most of the rest is six copies of hexadecimal IDs, which LZ4 cannot shrink. Zstandard should, and is untried.

## Incremental backups

Copying new table files would include erased values that await a purge. Comparing the store with earlier backups
writes little but reads everything. A log of changed keys makes both proportional to the changes. It costs a key
per change, so it runs only within 8 days of a backup. Each change has a random ID, because a reverted store
repeats change numbers.
