# A disk snapshot undoes an answer that no child knew of

**Found by** a model, while fixing [the order of answers and bookmarks](../../store-answer-after-bookmark.md) (area records).

**Scripts** `disk_snapshot_undoes_answer_of_lost_children`, `disk_snapshot_undoes_erasure_without_children`, `disk_snapshot_undoes_failure_without_children`,
`disk_snapshot_undoes_signature_of_lost_children`, `disk_snapshot_undoes_erasure_that_a_peer_returned`.

**Symptom** While no signer is reachable, a coordinator confirms an erasure, a failure, or a signature whose signers were lost during its commit. Its directory
is then rolled back, with `bookmark_file`, before a link returns. With all signers reachable again, it returns the erased signature, or signs the ID again.

**Cause** If every child was silent, an answer relied on `bookmark_file` alone, so nothing outside the coordinator's machine knew of the record.

**Fix** The file never replaces a child that keeps bookmarks, for any record and any store. Without one, no write starts, and one that has started waits up to 5 s.
The first fix demanded a child only for erasures, and a peer or a restarted coordinator still returned such a tombstone. The uniform rule removed that distinction.

A failure cannot be exempt. Take a snapshot while the children are unreachable. In one execution nothing follows, and the coordinator restarts. In the other a session
fails, and the snapshot is restored. Both disks and all children are then in the same state, so the two stores are accepted alike. The failure was first held
to be required by promise 4, but that only needs a culprit by the deadline, which `outcome_unknown` carries too. A repeat that finds its own failure withheld
runs no attempt, so it names a child of its tree that is unreachable.

Channels need their commitments most when the signers are gone. A read without a child therefore asks the store whether the record precedes a position that a child holds,
as [a full store](full-primary-answers-without-bookmark.md) does. An idle coordinator must know its peers' positions for that:

| Option | Result |
|---|---|
| The peer status ends with the last confirmed position | Chosen. It needs no write, and 8f30687 reads the trailer as replicas without missed heartbeats. |
| Withhold every record of a shared store | No lookup would work while the signers are down. |
| A record that marks the confirmed position | A further commit after each burst. Writing it only once the children are silent fails if the writer is lost with them. |
| Idle coordinators issue bookmarks periodically | An idle store grows, and the last period is withheld. |

A replicated store knows the order of its last 1,024 commits, so retention pauses and reads write no position while no child is reachable.
The first version let the replay of cancellations skip a withheld entry like a damaged one, and then write its checkpoint. Its pass now fails instead.

**Cost** While no child that keeps bookmarks is reachable, a session answers `outcome_unknown` instead of `failed`, and releases, erasures and `expired` answer
`outcome_unknown` too. Trees whose children all keep no bookmarks then stop as well. A peer withholds the records of a coordinator of 8f30687 since its own last bookmark,
and those of the last 50 ms of one that [has crashed](peer-withholds-last-records-of-crashed-writer.md) together with the children. A status grows by 30 bytes. An answer with reachable children waits for the same events as before. No time was measured.

**Tests** `file_never_replaces_silent_children`, `committed_write_waits_for_links_that_stall_briefly`,
`peer_without_children_returns_only_what_precedes_a_position_that_a_child_holds`, the scenarios, and the three of `lost_children_withhold_covered_answers`.
The scenarios of the erasure and the failure used to require the final answer without children, which no correct coordinator can give. They now require that a
final answer lasts, and that the failure has a culprit.
