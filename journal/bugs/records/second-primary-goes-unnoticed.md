# A second PostgreSQL primary goes unnoticed

**Found by** a model, while fixing [a cascading standby's promotion](cascading-standby-is-second-primary.md) (area stores).

**Scripts** `two_promoted_standbys_are_both_accepted`, `copy_without_new_timeline_is_second_primary`,
`cascading_standby_passes_as_synchronous_namesake`, `second_primary_with_new_audit_key_goes_unnoticed`, `second_primary_of_separated_site_goes_unnoticed`.

**Symptom** Two coordinators use different primaries, and all 5 IDs get two signatures, for different messages (promise 3). Either two synchronous
standbys were both promoted, a copy started without `standby.signal`, or the promoted server was a listed cascading standby with the
`application_name` of an unlisted synchronous one.

**Cause** In each case the table accepts the second server, and neither coordinator reaches both. The children held both coordinators' bookmarks, but
returned them only when a link opened. A coordinator that kept its links never learned that a peer had moved to another copy.

**Fix** Coordinators diverge only if one of them starts or begins a generation, and its next position is then missing from the other copy. That
bookmark is now an *exchange*: a replica returns what it holds, and forwards the new one to the other coordinators' links. Each checks these like the
bookmarks of a new link. The sender counts no confirmation until every connected replica that is not silent has confirmed the exchange. So whichever
replica confirms a peer's bookmark has put the two in an order, and the later one's issuer refuses its store before it answers. The rule knows nothing of
PostgreSQL, and also covers a running copy of an embedded or replicated store. Only the chosen design was built:

| Option | Obstacle |
|---|---|
| Every confirmation carries the peers' latest bookmarks | Under load a peer always has a newer one, so each answer needs another read. Two coordinators whose fastest children differ still both answer. An idle one keeps answering `not_found`. |
| Collect periodically, and let a coordinator that moves wait one period | A TLS handshake with every replica in each period, and a pause breaks the timing. |
| Confirm every bookmark at a majority | A distant site slows every answer. The exchange needs all replicas once, and then one. |
| More checks of the servers | Each trigger needs its own, and a copy without a new timeline looks like a restart. |

Coordinators that share no replica still diverge. Take two sites with a coordinator, a server and one replica of each child, and cut the link between them.
The first site sees what it would see if the second were lost, and must continue. The second sees the loss of the first, and a promotion or a restart of
the server, after which it must continue too. Only fencing, or a third site, tells these apart. Releases up to 8f30687 and devices
without the capability forward nothing.

A coordinator that started on a copy with a new audit key still went unnoticed, because its peers ignored the bookmarks of a key that their store lacked.
Counting any key would let one replica stop the store with a forged bookmark, and a majority of replicas cannot be awaited before each answer. Sealing only under the
branch's first key would hide the bookmarks from 8f30687 after a rotation, and from a store on another branch. A bookmark therefore has a second tag of 64 bits under that first key,
which every copy of the branch has. It occupies a field in which 8f30687 accepts any value but 0. `store recover` on the copy starts a branch, so with a new key
it remains unnoticed by a coordinator that was not stopped for it. That is intended: the recovery from a compromised coordinator must void its key.

Two later corrections concern the exchange itself. It was awaited only at the replicas that had answered the collection within 1 s, which needs three round trips where
the exchange needs one. It is now awaited on every open link, and heartbeats run during the collection, so that a lost replica does not delay both. And the limit of 64 forwarded
bookmarks a second counted those that arrived during a coordinator's pause as one second's. Five coordinators whose connections to PostgreSQL were reset every 50 ms
wrote 70 positions around a pause of 2.3 s. No link closed in three such runs, but the margin was small, so the limit now accumulates for up to 5 s.

**Cost** One optional link record. The first answers of a generation wait for the most distant replica, at most 1 s, and each peer reads once.
Other answers do no further work. A coordinator that starts on a current copy of the store now stops those on the original at once, instead of
at their next link. A replica may forward 64 bookmarks a second, since each delays all trees by a read.

**Tests** `first_bookmark_after_a_collection_is_an_exchange_that_every_responsive_replica_confirms`, `replica_that_ignores_the_exchange_delays_confirmations_by_at_most_1_s`,
`replica_that_was_silent_during_the_collection_does_not_delay_the_exchange`, `bookmark_without_an_exchange_or_beyond_the_rate_limit_closes_the_link`,
`bookmarks_that_were_forwarded_during_a_pause_count_for_up_to_5_s`, `exchange_returns_the_kept_bookmarks_and_reaches_only_links_that_have_exchanged`,
`copy_counts_one_bookmark_of_a_key_that_was_added_after_it`, a conformance check, and the scenarios.

**Later,** [store witnesses](../../store-chain-postgres.md) replaced the exchange. Separated sites no longer both answer, and the last scenario passes.
