# A restarted old coordinator misreads a release

**Found by** a model, while fixing the related bug (area reserved nonces).

**Scripts** `restarted_old_coordinator_misreads_release`, `restarted_old_coordinator_misreads_loss`.

**Symptom** During an upgrade, a coordinator of 8f30687 is down, or paused for over 10 s.

1. An ID without a reservation is released meanwhile. That coordinator later answers `invalid_request` for the ID, instead of `not_found`.
2. A reservation is found lost meanwhile. That coordinator later recorded a culprit with the single name `outer/inner/d`.

**Cause** A coordinator withheld both new kinds of record only while it had [a recent status from an old peer](old-coordinator-misreads-new-records.md).

**Fix** The loss is fixed without any detection. Its record again has only the top-level child, and the same write stores the path under a key that
8f30687 never reads.

A coordinator that has seen an old peer now keeps withholding the release's record while the store counts a silent one. That covers an upgrade of a replicated store.

The release stays **open** if the writer has never seen the old coordinator, as after a downgrade, or if that has left PostgreSQL. The writer's inputs are then those of a
cluster without one, where it must write the record. And no stored state makes 8f30687 do both things that a release promises. It answers `not_found` only if the
reservation's key is absent, and it refuses to reserve the ID only if that key is present. The alternatives, from its code:

- A marker under another key gives `not_found`. But the old coordinator then confirms a reservation of the ID, which a delayed or replayed cancellation
  destroys. That trades a wrong error code for a loss. Separate families for the two releases would avoid it, but then neither could free the other's
  unrecorded nonces, and every reservation would need a further read.
- An empty value makes it answer `expired`, which is as wrong without retention.
- A finished reservation with a release makes it answer `released` with a public nonce that never existed.

The present record only changes the code of a rejection, and nothing is lost or signed.

**Cost** While an old member is down, a release that answers `not_found` has no effect, as while it runs. A loss below a top-level child has a second record, and reading any loss takes one more read. Retention on a coordinator of 8f30687 may delete the
path early; sessions then name only the top-level child.

**Tests** `restarted_old_coordinator_misreads_loss` and `loss_is_stored_with_one_name_and_joined_only_with_its_own_path`. The first scenario is expected to fail after a downgrade.
