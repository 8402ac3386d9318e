# A second PostgreSQL primary goes unnoticed

**Found by** a model, while fixing [a cascading standby's promotion](bug-cascading-standby-is-second-primary.md) (area stores).

**Scripts** `two_promoted_standbys_are_both_accepted`, `copy_without_new_timeline_is_second_primary`,
`cascading_standby_passes_as_synchronous_namesake`, `second_primary_with_new_audit_key_goes_unnoticed`, `second_primary_of_separated_site_goes_unnoticed`.

**Symptom** Two coordinators use different primaries, and all 5 IDs get two signatures, for different messages (promise 3). Either two synchronous
standbys were both promoted, a copy started without `standby.signal`, or the promoted server was a listed cascading standby with the
`application_name` of an unlisted synchronous one.

**Cause** In each case the table accepts the second server, and neither coordinator reaches both. The children held both coordinators' bookmarks, but
returned them only when a link opened. A coordinator that kept its links never learned that a peer had moved to another copy.

**Fix** Coordinators diverge only if one of them starts or begins a generation, and its next position is then missing from the other copy. That
bookmark is now an *exchange*: a replica returns what it holds, and forwards the new one to the other coordinators' links. Each checks these like the
bookmarks of a new link. The sender counts no confirmation until every replica that answered its collection has confirmed the exchange. So whichever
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
without the capability forward nothing, and a coordinator ignores the bookmarks of an audit key that its store lacks. So a coordinator that starts on a copy with
a new key goes unnoticed. Accepting such a bookmark would let any one replica stop the store with a forged one.

**Cost** One optional link record. The first answers of a generation wait for the most distant replica, at most 1 s, and each peer reads once.
Other answers do no further work. A coordinator that starts on a current copy of the store now stops those on the original at once, instead of
at their next link. A replica may forward 64 bookmarks a second, since each delays all trees by a read.

**Tests** `first_bookmark_after_a_collection_is_an_exchange_that_every_answering_replica_confirms`, `replica_that_ignores_the_exchange_delays_confirmations_by_at_most_1_s`,
`bookmark_without_an_exchange_or_beyond_the_rate_limit_closes_the_link`, `exchange_returns_the_kept_bookmarks_and_reaches_only_links_that_have_exchanged`,
a conformance check, and the scenarios. The last two scenarios are expected to fail.
