# Witnesses enforce a freeze

## Problem

A freeze must outlast a restore of the signer's machine or disk. At 21bc6881 each replica wrote a hash of its files into a register at its witnesses, and
decided itself whether a value that it found there came from a later process. A series of fixes had added process IDs, start times, version margins and a
history of writes to that decision. Models still reproduced these:

| Script | What lifted the restriction |
|---|---|
| `older_disk_lifts_freeze` | An ordinary start on an older disk, which overwrote the register |
| `restarts_evict_frozen_register` | 256 starts of a sibling, which evicted it |
| `edit_during_start_hides_policy_change` | The files were hashed after they were parsed, so the later reload changed nothing |
| `unrecorded_freeze_is_lifted` | Witnesses that were down, had lost their file, or knew another host name. `freeze` had exited with 0. |
| `unsaved_start_time_lifts_later_process_freeze` | An unwritable `config.started` |

The common cause: the witness did not know what it stored, and an empty or overwritten register permitted signing.

## Choice

A witness keeps one durable record per signer **name**, with a freeze and a number for each replica's settings. It closes a link that extends a chain
while the record has a freeze, or later settings than that link has reported. It does not start without the file, and evicts nothing.

- **A freeze has a random ID,** and `unfreeze` lifts only IDs that its process has seen, by compare-and-swap. A second freeze replaces the ID by a hash of both.
  So no snapshot, whatever it has pending, lifts a later freeze, and a witness that slept through `unfreeze` is cleared when it returns.
- **A frozen replica repeats its freeze once per link,** so it reaches a new or restored witness. Repeating it on every status would let two replicas that share a
  witness undo each other's `unfreeze` forever.
- **Settings have a counter on the replica's disk,** and a hash of the parsed values. A smaller or equal number with another hash is outdated, which stops only that replica.
- **`unfreeze` needs the replica's directory.** The command writes its request into the file `frozen` first, so a stolen TLS key resumes no replica.
- **A frozen signer holds its extensions back** and sends them later. The chain's rule is unchanged, and reservations survive a freeze under load.

| Rejected | Why |
|---|---|
| A counter for the freeze, odd while frozen | A replica that missed a freeze and its end would issue a freeze that is already lifted. A snapshot with pending changes could outnumber a later freeze. |
| Deleting the file and SIGHUP as before | A file-level restore or a configuration tool does the same by accident. |
| One version of the settings per name | Replicas change their files one at a time, and each change would stop the siblings. |
| Freezing the whole name for an outdated replica | One restored replica would stop its healthy siblings. |
| Answering a frozen signer's extension with an unknown incarnation | One batch in flight would cost all reservations. |
| Keeping the registers writable for signers of 21bc6881 | It keeps the old mechanism for the hours of an upgrade. |

A register of 21bc6881 is an opaque hash, so a witness cannot tell which ones are freezes. It keeps them read-only, and shows them to signers of that release as before. An
upgraded signer sends the hash that it would have written if frozen with its current files, and a match becomes a freeze. A frozen signer that keeps its disk needs neither.

## Replicas and former witnesses

Replicas need no witness in common, so they also [tell each other](bugs/access/freeze-misses-replica.md) which replicas they know. A replica keeps its
[former witnesses](bugs/access/restore-with-former-witness-lifts-freeze.md) informed, and an outdated one [leaves its requests to its siblings](bugs/access/outdated-replica-fails-sessions.md).

## What remains

- A freeze that never left the restored machine is gone: the same state must sign in an execution without it. `freeze` fails in that case.
- Settings, unlike a freeze, are per replica. They are not protected across a change of its identity, or against a restored copy that is edited more often than its
  original was before it reaches a witness.
- A witness that is restored on an older disk lacks the freeze until a frozen replica connects.
- A signer of 21bc6881 that was stopped cleanly has overwritten its freeze in the register, so only its own disk has that.
- Groups and coordinators have no witness. [Their peers keep their revocations](revocations.md).

## Cost

Witnesses need writable disks, and a restore needs `unfreeze`. An extension takes two map lookups at the witness, as before; no speed was measured.
Each change rewrites the witness's file, outside the signing path.

## Tests

`test_older_disk_lifts_freeze.py` has the first three scripts and the upgrade. The earlier snapshot scenarios keep their faults, and resume with `unfreeze`.
`freezes` in `nestsig-node` has 200 seeded sequences of restores, and `freezes` in the simulator restarts, rolls back and clones frozen replicas.
