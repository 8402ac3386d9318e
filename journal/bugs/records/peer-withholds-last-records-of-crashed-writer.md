# A peer withholds the last records of a crashed coordinator

**Found by** a model tester (bookmarks), as a regression of [the rule that a child must hold a bookmark](disk-snapshot-undoes-answer-without-children.md).

**Scripts** `peer_withholds_last_records_of_crashed_writer`.

**Symptom** A coordinator is killed within 50 ms of an answer, and the signers are lost seconds later. Its idle peer answers `outcome_unknown` for that record until a child returns.

**Cause** A peer learned held positions only from statuses, and did nothing when those ended.

**Fix** When a peer's last status becomes 1 s old, a coordinator issues a bookmark of its own, which covers every committed record. It does not while no child is reachable.
If the children are lost within that second, the records stay withheld: the peer cannot tell this from a writer that crashed before any child had the bookmark.

**Cost** One position per coordinator whenever a peer stops or pauses. A copy of the store from before that position is refused, as after any other.

**Tests** The scenario. The tester's version depended on the time of the last status, so this one waits for the peer's bookmark.
