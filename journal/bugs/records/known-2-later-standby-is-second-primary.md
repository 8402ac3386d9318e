# A later standby became a second primary

**Found by** a model tester (PostgreSQL).

**Scripts** `known_2_later_standby_is_second_primary`.

**Symptom** A standby was attached after start-up and promoted without fencing. Two coordinators then signed each ID for different
messages.

**Cause** Standbys were checked only at start-up, and an idle store's copy passes every bookmark.

**Fix** While commits do not wait for every standby, the table names the primary's timeline. A standby copies that row, and is
refused once its timeline is later, until `store recover` or `failover_is_fenced`. Remembering the timeline in the process was
rejected, because a restarted coordinator would accept the standby. Beside a synchronous standby, a cascading one
[still escaped](cascading-standby-is-second-primary.md).

**Cost** Three more queries per connection. A point-in-time recovery needs `store recover` even if it lost nothing.

**Tests** `later_standby_is_refused_after_its_promotion_until_an_operator_accepts_it`, and each script's scenario.
