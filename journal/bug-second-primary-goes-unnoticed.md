# A second PostgreSQL primary goes unnoticed

**Found by** a model, while fixing [a cascading standby's promotion](bug-cascading-standby-is-second-primary.md) (area stores).

**Scripts** `two_promoted_standbys_are_both_accepted`, `copy_without_new_timeline_is_second_primary`,
`cascading_standby_passes_as_synchronous_namesake`.

**Symptom** Two coordinators use different primaries, and all 5 IDs get two signatures, for different messages (promise 3). Either two synchronous
standbys were both promoted, a copy started without `standby.signal`, or the promoted server was a listed cascading standby with the
`application_name` of an unlisted synchronous one.

**Cause** In each case the table accepts the second server: it lists both standbys as successors, the copy has the primary's timeline, or the namesake
was recorded as the successor. Neither coordinator reaches both servers. Each checks the children's bookmarks when it reconnects, which here precedes
its peer's next answer.

**Fix** Open. None was attempted for these cases. Untried: the children see both coordinators' bookmarks, so each coordinator could keep checking its
peers' bookmarks against its own server.

**Tests** The scenarios, which are expected to fail.
