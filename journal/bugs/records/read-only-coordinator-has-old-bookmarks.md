# A read-only coordinator has old bookmarks of its peers

**Found by** a model tester (area records).

**Scripts** `full_primary_withholds_confirmed_record`, `read_only_coordinator_misses_exchange`.

**Symptom** PostgreSQL rejects inserts. The coordinator that noticed first answers `outcome_unknown`, until there is space, for sessions that its peers confirmed
afterwards. That was a regression of [the check of positions](full-primary-answers-without-bookmark.md). If its links have reopened and a peer moves to a copy
with space, it also keeps returning an erased signature, and `not_found` for a confirmed session.

**Cause** It collected bookmarks once. Later ones arrive only through [exchanges](second-primary-goes-unnoticed.md), on a link that has sent one, and that takes a position.

**Fix** While a shared store only serves reads, the gate collects again one second after each collection. No operation waits for that. A PostgreSQL store
starts a generation when inserts work again, as a member does when it returns, so that its next exchange waits for the replicas of a complete collection.

| Rejected | Why |
|---|---|
| Subscribing each link when it opens | A peer's ordinary bookmarks are not forwarded, so the withheld records remain. A coordinator that moves to a full copy still sees nothing. |
| A collection after each read | Each read would take a TLS handshake, and a second if one replica is silent. A lookup would then miss its timeout, on the path that closes channels. |
| A generation for each collection | All lookups would fail whenever no child answers. |

Both symptoms therefore still last until the next collection, about one second with healthy children. See [that remainder](read-only-coordinator-answers-between-collections.md).

**Cost** A read-only coordinator opens one link to each replica of its children per second, and both ends log it. Calls wait for one collection when a full PostgreSQL server recovers.

**Tests** The scenarios, and `read_only_gate_refuses_its_store_after_a_peer_has_moved_to_a_copy`.
