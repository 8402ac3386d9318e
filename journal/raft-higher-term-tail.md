# A short log of a higher term behind a snapshot

**Question** openraft's commit da57e448, which is in no release, truncates "shorter higher-term uncommitted tails". Does the replicated store need it?

**It does.** Log IDs compare by term first. A deposed leader's uncommitted entry (term 3, index 2) therefore outranks a snapshot that ends at (term 2, index 6), and
0.10.2 takes that log for the later one. The snapshot must end in the older term although a later one has committed it, so the window is short: the sender has applied only part of a commit.
No simulator run had shown it. Tests that construct the state do:

| Moment | Without a fix |
|---|---|
| The snapshot is installed | A debug build panics in `LogIdList::purge`. By reading, a release build continues, and the store's log summary keeps the stale ID until the next entry. |
| A start after a crash between the installation and the log's purge | The log keeps its tail and a gap behind it, and the test does not finish. |

By reading, no record is lost: a quorum has an entry of a still higher term, so the member wins no election.

**Options** A Git dependency would bring the other unreleased changes too. Refusing such a snapshot would stall a leader that needs this member to commit. Instead the store removes the tail itself.
Before a snapshot, it hands openraft an empty append whose previous ID conflicts with the tail's first entry. Before a start, it purges the log up to the applied position.
Both go once a release has the fix.

**Tests** `higher_term_tail.rs`.
