# The store witness's process, file and set-up

Every answer waits for a sync at three of four [store witnesses](../docs/storage.md#store-witnesses), and an operator must not need
another binary for them.

## One process, two state machines

The `witness` process routes each link by its peer's name: `coordinators` to the store witness, and `signers` to the signers' witness.
A name in both lists is an error. A second listener would have needed another port and firewall rule. The store witness exists only once
a coordinator is listed, so other witnesses need no further file.

## The checkpoint file

| Option | Syncs per save | Verdict |
|---|---|---|
| Write a temporary file, and rename it | 2, both with metadata | Rejected. It also fails on a full disk. |
| Append to a log | 1, with the file's length | Rejected. It needs compaction and free space. |
| Two checksummed slots in a preallocated file | 1, without metadata | Chosen |

The options were compared by counting, not timed. A thread of its own saves, so a slow disk delays no signer's reply.

- A torn slot leaves the other one, which holds what the last reply reported. With one checksum per slot, later damage to the newer slot looked the same, and made
  the witness stale by one save. Each sector now has its own checksum and its save's number: a torn save has only intact sectors, and anything else makes a new witness.
  Drawing a new ID after every torn save was rejected, since one power loss could then end the quorum.
- A file of the wrong length counts as lost, since truncation may have removed only the newer slot. The witness then draws a new ID.
- A start syncs the file first: a killed process may have left the newer slot unsynced, and the next save overwrites the other.
- A damaged file is overwritten, so `checkpoint_file` must end in `.checkpoints`. The first version would have zeroed a key that the
  setting named by mistake.

## Test clusters

`dev up` starts four further witnesses instead of sharing the signers' two, so that a fault of one kind is no fault of the other. They come
last, so the processes of an existing directory keep their ports. The fault harness disturbs one of them at a time in every run, and its
checker accepts no such fault as the cause of any answer.

## The upgrade

`store upgrade` validates the converted configuration in memory, upgrades a PostgreSQL schema, and writes the file last. Each step is
idempotent. It and the first start [compare the store with the earlier bookmarks](bugs/records/upgrade-accepts-older-copy.md).

A parent still skips child records of type 8, because a device that follows the earlier interface returns its bookmarks on every link.
