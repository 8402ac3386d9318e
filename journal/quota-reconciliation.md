# Quota reconciliation

## Problem

A reserved nonce outlives its links, so it keeps a signer's quota until a Cancel arrives. `21bc6881` made that reliable with a log in the store, a replay
on each coordinator, and a queue with confirmations at every parent ([history](bugs/reservations/releases-during-outage-leak-quota.md)). That had four faults:

- It covered only what was logged. A signed session logged nothing, so an [unrecorded attempt](bugs/reservations/unrecorded-nonce-keeps-quota.md) of its ID leaked, and so did
  every ID that its client abandoned. Since a signing request binds its nonce, each signed entry needs a Cancel too.
- The replay was asynchronous code, which the simulator did not run.
- A checkpoint needed agreement on which replicas exist, which caused [two](bugs/reservations/peer-checkpoint-leaks-quota.md) more [bugs](bugs/reservations/expired-wildcard-blocks-checkpoints.md).
- Replays multiplied by the replicas of each level. After an overload on 60 machines, 11 group hosts kept 0.4 to 1 core busy in that queue without any load.

## Design

Each holder keeps an encrypted nonce ID, the *label*, with its entry. A coordinator's *pass* lists the entries in pages, reads their records, and cancels what can
never sign. Nothing about cancellations is stored or confirmed.

| The store, read linearizably and confirmed by its witnesses | Action |
|---|---|
| The ID has ended, has expired, or is closed by an accepted loss | Cancel the attempt |
| Its record has another attempt | Cancel the attempt, since an ID gets one record |
| No record, for 10 minutes of this coordinator's run | Insert "released before it was reserved", and decide by what the key then holds |
| Live, claimed without an outcome, claimed by a failed session, or unreadable | Keep it |

The first plan had one pass every 10 minutes, over entries older than that. These points differ from it:

| Decision | Reason |
|---|---|
| A link that opens or closes at any level starts a pass, through `Relist`. | Those are the events that lose a Cancel. A signer sends the record too, so it does not reveal a group. |
| Only an unrecorded ID waits, and from when the coordinator first saw it. | By the holder's age, a coordinator that returns after 15 minutes would close the IDs that its clients are about to repeat. Holders need no timestamps. |
| A label names the store's branch, and its key depends on the store's name. | Another cluster with the same audit key has no record of the ID, and would cancel a live reservation. |
| A group appends a hash of its parent's name to the label. | Its children cannot tell its parents apart, and a listed attempt ID suffices to cancel through a sibling replica. Filtering by tree key took 33 bytes per entry, and failed for a tree with two parents. |
| Below the top level, only the entries of closed links are listed. | The group at the other end of an open link has its own entry, or has forwarded the Cancel. Otherwise a leaf at depth 4 would send each entry 8 times per coordinator. |
| A page has no flag for missing replicas. | Each of them causes a `Relist` when it returns. |

## Measurements

`benchmarks/run.py reconciliation`: `large.toml`, two replicas of everything, three coordinators and 120,000 reservations, on 12 cores of a machine whose other 20 were
overloaded. These are single runs, before the signing request bound the nonce. CPU is summed over all processes of a role, and includes the polling of metrics.

| | Time | Coordinators | Groups | Signers |
|---|---|---|---|---|
| Idle | 5.0 s | 1.1 s | 0.1 s | 0.3 s |
| One pass on each coordinator, first version | 25.3 s | 26.2 s | 20.1 s | 23.2 s |
| The same, final version | 6.4 s | 9.5 s | 1.1 s | 0.5 s |
| A resumed signer frees 120,000 released nonces, first version | 16.0 s | 14.1 s | 20.2 s | 27.6 s |
| The same, final version | 13.2 s | 10.4 s | 9.8 s | 15.2 s |
| Largest resident memory before and after the three passes | | 225, 279 MB | 238, 238 MB | 120, 120 MB |

The wrong guess was that an empty page costs nothing. The first version asked every leaf for every page, up to 8 times, and each scanned 512 entries to omit them.
Now a node counts its entries per link, and a group does not ask a child again after an empty page until that sends `Relist`. The coordinator also reads both records of an ID at once.
These changes were measured only together, but only the first two affect groups and signers.

By these figures, periodic passes cost each coordinator about 0.5% of a core. By the code, a pass holds one page and at most 131,072 unrecorded attempt IDs, and
a label with its index takes about 170 bytes at each holder.

`reconciliation-load` compares sessions without and with passes. It gave **no usable result** on that machine: at 500 sessions/s the p99 without passes was 65 to 564 ms, and
with them 87 to 1,143. `21bc6881`, which has no passes, had 583 ms to over 2 s in the same scenario.

The same steps at `2128b08d` ran on 32 threads without IFMA: 10 s of ordinary sessions at 4,000/s with delayed replies, beside 120,000 reservations that took 11 to 12 s to make.
Each of the three coordinators completed one pass within the run, and every session was signed in time. Steal time was 5 to 7% in the first pair and 0% in the others.

| | p99, ms | Worst second's p99, ms | Coordinators' CPU per session, ms |
|---|---|---|---|
| Without passes | 41, 29, 30 | 56, 35, 33 | 0.55, 0.51, 0.53 |
| With passes | 48, 35, 34 | 56, 42, 39 | 0.88, 0.80, 0.83 |

## Rejected

| Option | Why |
|---|---|
| Cancelling an unrecorded attempt without closing its ID | A paused coordinator can insert the record at any later time, and would then answer with a cancelled nonce. A fence under another key would cost every reservation a read. |
| An index from attempt IDs to nonce IDs in the store, instead of labels | One more record per reservation, and no store inserts two keys atomically. |
| A pass per link at the coordinator | Each top-level child lists the same IDs, which multiplies the reads. In the merged pass, a replica that has limited 8,192 pages is left out. |
| Keeping the queue for children without lists | It would exist only for old programs. |
| Replaying the log of an upgraded store | Its entries concern processes of `21bc6881`, whose own upgrade frees them, and devices. Retention deletes the log, and a store without retention keeps it like any record. |

## Limits

- A nonce at or below a node without lists gets only the one Cancel.
- A Cancel that is lost without any link changing, as when only the releasing coordinator lacks a child, waits for that link or for the periodic pass.
- A group replica that is removed from its parent but keeps running hides its children's entries until it stops. A Cancel through its sibling still reaches them.
- A coordinator that restarts more often than every 10 minutes closes no abandoned ID.

## Tests

Seven of the eight simulator tests in `reconciliation.rs` fail with the log. The eighth covers paging. Seeded runs no longer release an ID again after a coordinator's crash, nor one that has signed.
They still repeat every release if a node announces no capabilities.
