# Simulating the replicated store

## Problem

Real runs kept finding faults that the randomized test missed. It used real time and clean shutdowns, made no
membership changes, could not replay a seed, and its negative control was ignored.

## Options

| Option | Why not, or why |
|---|---|
| tokio's paused clock alone | `select!` and watch channels draw from a generator that only the `tokio_unstable` flag can seed, and tasks cannot be killed by process. |
| RocksDB on a memory file system | Its background threads are outside any seed, and it cannot drop unsynced writes. |
| An executor of our own on the paused clock, and a `Disk` trait | Chosen. It picks among the *set* of woken tasks, so tokio's wake-up order does not matter. The log writer became a task instead of a thread. |

## What it found

The first 100 seeds passed. Seeds 0 to 3,199 had 56 failures, some of them mistakes in the scenario.

| Fault | In 9d3e81e | Fix |
|---|---|---|
| Two old disks and a member that had missed an addition formed the old membership's quorum, and a record changed. | Yes | The poll requires every configured member, not only for an only voter. |
| A floor named an entry that only a learner held, and no leader was ever elected. | Yes | Only voters' logs and applied entries count. |
| The backlog that a start applied was not synced, openraft purged the log up to it, and a power loss left a gap. | No | The start syncs the records. |
| A restarted leader with an old disk answered a follower's read, because its saved vote still named it. | No | The shortcut asks openraft whether it leads. |
| A full disk without a leader was never noticed, so it served no reads. | No | The member checks its free space each second. |

The column is from reading that commit's code, which the simulation cannot run. The first four have fixed scenarios in
CI, since the quick seeds do not reach them. Each scenario fails without its fix.

The gap was first blamed on a purge that overtakes a snapshot's installation, and commit df9d836 says so. The
scenario for that guess passed without its fix: openraft does wait for the snapshot. The extra wait was removed.

Seeds 0 to 9,999 then passed. A change of one polling interval gave the same seeds other schedules, and two failed:

| Fault | Fix |
|---|---|
| The fix for the learner's entry lost a record. openraft skips the joint consensus when one voter changes, so a leader committed with a member that every other log called a learner, and then lost its disk. | Promotion and demotion append the joint membership explicitly. |
| openraft repeats a failed snapshot with its first position. After an expiry, every repeat was abandoned. | Each transfer starts from the current position. |

The model check had shown the first one before. Its first version changed voters in one step and had a counterexample,
which was dismissed because openraft was assumed to use joint consensus. One pass of 10,000 seeds does not
exclude faults that are this rare: the next pass found one more. A former only voter answered a read without a
leader before its fork was visible, as a quorum of its old membership. The reader now checks that log against its own history.

## Snapshots under retention

| Horizon that a snapshot carries | Failure |
|---|---|
| The one at its position, while expiry continues | The replay of a losing insertion gives a deleted key a second value. |
| The one at its end | The replay refuses an insertion that the others accepted, and such a record may never expire. |
| The one at its position, with expiry suspended | Chosen. |

## The backlog

Streaming from `entries_stream` was the first guess, but openraft collects that stream before it applies any
entry. The member now saves the commit index with the next append, and applies up to it before Raft starts.

## Size of the model check

```sh
NESTSIG_MODEL_ELECTIONS=2 NESTSIG_MODEL_RESTARTS=2 cargo test --release -p nestsig-raft --test guard_model three
```

| Initial voters | Elections | Restarts | States | In CI |
|---|---|---|---|---|
| Three, with commits by a follower | 1 | 1 | 160,954 | Yes |
| | 2 | 2 | 58,349,011 | |
| One, growing to three by joint consensus | 1 | 1 | 2,750,011 | Yes |
| | 1 | 2 | 145,326,473 | |

At 972cbe9, seeds 0 to 9,999 of the simulation passed, at about 0.25 s each.
