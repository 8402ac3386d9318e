# The paths beside the main benchmark

## Problem

Speed work had followed one tree, the streaming call and a small store. This entry times what else users call, on inputs that nothing was tuned to.
The machine had 32 virtual AMD EPYC threads without IFMA. Times are in ms, and CPU is per session.

## Survey

Single runs of 5 s at `38f504b0`, on `large.toml` unless stated. The last two rows ran on a saturated machine with IFMA, so only their CPU time counts.

| Path | Measured | Roofline | Verdict |
|---|---|---|---|
| HTTP; unary gRPC, 4,000/s | p99 28; 27, and CPU 3.2 | The stream: 25 and 3.2 | No gap |
| PostgreSQL, 4,000/s | p99 31 | The embedded store: 25 | One more round trip. Channel updates had 174, with 3% steal time. |
| Synced audit logs, 4,000/s | p50 25, p99 34, CPU 3.8 | Unsynced: 19, 27, 3.5 | [See below](#audit-logs) |
| 40 different trees, 2,500/s | p99 36 to 42, CPU 9.6 | The peer for their mean of 18 signers: about 1.8 | **Improved** |
| Backup; restore; an empty member | 330,000; 280,000; 250,000 records/s | The disk takes 1.8 GB/s, or 8 million records/s | **Improved** |
| `psbt sign` with 1,700 inputs; 1,000 inputs and 1,000 outputs | Client CPU 0.12; 0.15, service CPU 2.4; 5.0 per input | An ordinary session | The second sends 51 KB per input to every signer, as [chosen](psbt-policy-data.md) |
| Python at 4,000/s | Client CPU 0.07 | One thread: 15,000/s | No gap |

The [approver](approver.md) was not timed again.

## Copying a store

A backup and a Raft snapshot both scan the keys, and then looked up each [separate value](store-purge.md) by its address. A restore also looked up each key before it wrote it.
After a restore, the first member has no quorum until another has its copy, so the copy's rate is the outage.

- A scan now takes up to 1,024 keys, sorts their addresses, and reads each dense run with an iterator. Any other value, and any error, still takes the lookup.
- A restore skips the lookup of a key above all earlier ones, which is every key of a full backup.

Each row depends on one of the two changes. Thousands of records per second with UUIDv7 IDs, in three alternating pairs of `store-copy`, with 3, 1.5 and 1.5 million records:

| | Before | After |
|---|---|---|
| Backup | 334; 367; 368 | 881; 943; 941 |
| Restore | 278; 282; 298 | 497; 575; 564 |
| First start with two empty members | 215; 245; 221 | 387; 408; 412 |
| One empty member | 248; 281; 269 | 440; 449; 463 |

The first version of the scan could not read a read-only store of `9d3e81e`, which the tests of released stores found.
The benchmark's random IDs gained as much, but 95% of them are inserted in order. Values that are really scattered still cost a block read each, which was not timed.

What remains is the receiver's single thread, with a flat profile: memtable insertions, the log's checksums and the invalidation of absent keys. Two ways past it were not built:

| Option | Why not |
|---|---|
| Ingest table files | It bypasses the write counter and the change log, on which the detection of lost files and incremental backups rest. |
| Serve from one voter, and promote the others when they have their copy | It confirms records that have one copy. An operator can still choose that. |

## Different trees over one fleet

40 trees over 50 signers have 201 groups. At 2,500 sessions/s, a tree gets 62, so every group handles batches of one, and each of a session's 20 or so links carries frames of its own.
A signer gets about four requests per batch of the coordinator, from as many groups. A third of the CPU time is in the kernel, and no function has over 9%.

Runs of 5 s with delayed replies, with switches in one build:

| Change | CPU | p99 | Decision |
|---|---|---|---|
| None | 9.6; 9.6; 9.7 | 42; 39; 36 | |
| A node with six active parents waits 2 ms for more requests | 8.8; 8.7 | 27; 25 | Chosen, but it stops waiting once fewer than five are absent |
| A refill asks for at least 8 nonces | 9.0; 9.0 | 28; 28 | Rejected |
| Both | 8.0; 7.8 | 23; 23 | |
| Both, with 4 ms and 16 nonces | 7.7 | 29 | |
| The coordinator's batches every 10 ms instead of 5 | 8.4 | 33 | Rejected: the interval already grows with a queue |

On 40 other trees, three alternating pairs of the final rule took 9.6, 9.5 and 9.4 against 9.1, 8.9 and 8.8, with a p99 of 38, 36 and 36 against 33, 32 and 29. The signers save 15%.

Larger refills looked free, and failed four tests of the simulator. Two have slow signers at half of their capacity, where short calls became late, presumably behind the longer jobs.
One rejected 178 sessions around a coordinator's pause, which was not traced. One gave a standby 6% of the load instead of 5%.

The groups' 3.8 ms cannot be batched while each is its own process with one session at a time.

## Audit logs

The guess was that 31 synced logs saturate the one disk. They do not: 31 writers of 30 KB every 10 ms sync in 0.6 ms, with a p99 of 1.4, on an idle machine.
Under load the two syncs in a session's path, at the signer and the coordinator, add 6 ms. At 12,000/s, which saturates the machine, p99 was 346 against 85 and 125 without syncs.
The likely cause is that each sync wakes the log's thread and the file system's, and both then queue for a core. That was not profiled, and nothing was changed.
