# A cascading standby becomes a second primary

**Found by** a model, while fixing `known_2_later_standby_is_second_primary` (area records).

**Scripts** `cascading_standby_is_second_primary`.

**Symptom** A standby of the synchronous standby is promoted without fencing, and one coordinator's route follows it. All 10 IDs
get two signatures, for different messages. One run with a direct standby that was promoted right after its attachment gave the
same.

**Cause** The primary lists only its direct standbys, which the store checks every 10 s. It therefore records that a promotion is
safe.

**Fix** The rule is inverted: the table always names the primary's timeline, and a later timeline is refused unless the row lists that
server as a successor. A successor is a standby in the URL that streams under an explicit `application_name` which commits wait for, and which
only one of the primary's senders has. It is identified by its postmaster's start time, and stays listed while that sender lives.
A change of `synchronous_standby_names` also starts a generation, since it lets a former primary commit again.

| Rejected evidence | Why |
|---|---|
| `cluster_name` | `pg_basebackup` copies it to a cascading standby, and Debian gives every server the same. |
| `primary_conninfo` after the promotion | It needs `pg_read_all_settings`, which reveals the replication password. It also accepts a twin that was just attached. |
| Every coordinator has left the former primary | A coordinator that is lost with the primary would block the failover. |
| None: refuse every promotion | Users would set `failover_is_fenced` only to keep automatic failover. |

Three cases remain, and the manual excludes them: the URL lists a cascading standby that has the name of an unlisted synchronous one; two
synchronous standbys are both promoted, and no coordinator reaches both; a copy starts as a primary without a new timeline.

**Cost** Automatic failover needs the standby in the URL, an explicit `application_name` and `pg_read_all_stats`. Behind a single virtual address it needs
`failover_is_fenced`. A standby that restarts after the primary was lost needs `store recover`. With synchronous standbys, each coordinator keeps one more connection, which polls
the standbys: with the 10 s of the size probe, a quick failback would have been refused.

**Tests** `postgres_promotion.rs` of the store, and the script's scenario.
