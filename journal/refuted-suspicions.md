# Refuted suspicions

Models noted these while they fixed related bugs. None is an open violation of a promise.

## Run

| Suspicion | Result |
|---|---|
| A pending host change makes SIGHUP ignore a new PostgreSQL password. | True of 8f30687, and fixed since a reload takes the password separately. The scenario `pending_host_change_ignores_password` fails on that release and passes now. |
| With all members' disks full, the repeat of a completed close still fails. | It returns the recorded answer. On 8f30687 it answers `outcome_unknown`. |
| `sign --json` omits a generated session ID from its error, so `outcome_unknown` cannot be resolved. | The JSON lacks it, but standard error names it. |
| The manual's remedy for a corrupt block was never run. | A full backup fails, but an earlier one and a new `store backup --base` restored all 40,517 records. |
| A call that ends just after a child's return is recorded as failed. | Of 270 sessions that started directly after a partition, with timeouts of 100 to 490 ms and round trips of 40 to 200 ms, none was recorded. A call that started earlier did lack the child for longer than its verdict needs, and promise 4 lets it fail. |
| A member with an empty directory but an old `bookmark_file` has its status accepted, and may stop healthy coordinators. | With its own earlier file it caught up, and with another deployment's it refused only itself. In both runs its peers signed all 40 sessions, and still recorded a failure. A status carries no bookmark, the file is never sent, and a coordinator that refuses its store issues none. |
| The alert rules have never been evaluated. | `scripts/lint` runs `promtool test rules`, which parses all and tests those that are more than a threshold. It passes. |
| A link's `Repeat` resends a partial signature after a freeze. | It does, but only on the link that has already carried those bytes. That is one ordered stream, so the parent has the first copy before the second. `repeat_after_a_freeze_returns_only_what_its_link_has_already_carried` shows that a waiting request and another link get nothing. |

## Decided by reading

| Suspicion | Why it breaks no promise |
|---|---|
| A removed client's waiting session may still be recorded. | It was authorized when it started, and its answer is withheld. |
| A withheld signature leaves a `signed` line before its `refused` one, and lookups succeed while a coordinator's audit log fails. | Both are [documented](../docs/operations.md#audit-logs) and deliberate: a line precedes its signature, and channels must be able to close. |
| A child whose link keeps reopening is `late`, without a record. | It is alive, and it is named by the deadline. |
| `store recover` after a partial snapshot may store the losing insertion of a deleted key. | An accepted loss may change what an ID answers. |
| A block that no voter can read also fails the reads that are merged with it. | The store tolerates damage to a minority, and those reads fail instead of answering wrongly. |
| A collection of bookmarks over slow links may exceed its limit of 1.5 s. | The limit only makes calls fail instead of waiting. The collection continues, and the store is served when it ends. |
| A group or coordinator that is restored with its memory and disk keeps its old settings. | Its files are its settings, and no promise says that they survive a rollback of its disk: a restart on that disk reads the same. No other node knows of the change. |
| A group repeats its kept reply although a leaf has been frozen since. | It does, as the [manual](../docs/policy.md#stop-a-signer) says. The leaf's part had left it before the freeze, as in a recorded signature. No check can recall it: the freeze may follow the leaf's last answer, and a compromised group would not ask. |
| A reload that blocks after a pause keeps the node off the network. | It does, for as long as its own files cannot be read, since they may hold a freeze or a revocation. It reads nothing else, its parents use other replicas, and it returns when the read ends. A timeout would let a restored copy use its old settings. |
| After a tree's name is reused, `removed_trees` cannot give an owner its old records. | The configuration is refused with that cause, and `trees` gives the owner its records. A record has only its tree's name, so separate access needs separate names, as the manual now says. |
| A damaged block with the latest position blocks the whole store. | Nothing then proves the store current, and a coordinator must serve nothing while a bookmark is unchecked. It gives no wrong answer, and `store recover` lifts the refusal. |
| After a `.partial` backup is restored, later backups exit with 0 and do not mention the unreadable records. | They are exact copies of that store. `backup_of_a_damaged_store_fails_but_saves_every_key_and_readable_value` restores one, and the ID stays occupied. `store export` lists such records. |
| After a store's restore, a group's unconfirmed cancellation may hit a nonce ID that is reserved again. | A cancellation is sent only for an ID that has ended. The restore must have lost that record, and the client must reserve an ID that it has already released or used. An accepted loss may change what an ID answers. |
| `GetNonce` and `ReleaseNonce` answer `expired` for a deleted reservation, not `not_found`. | So did 8f30687, as its manual said; its `not_found` is the answer of a session that names the nonce. A later sentence of the manual was wrong, and is corrected. |
| An incomplete counterparty session answers `expired`, and later `conflict` to another request. | Once the horizon has passed, it can never be completed, so lookups and repeats answer `expired`. Until the sweep deletes its record, the ID is also recorded for another request. Both answers are true and final for the request, and neither signs. |
| A reservation can go from `unknown` to `lost` within one epoch. | An epoch tells that reservations may have been lost, and `unknown` that the query must be repeated. The watchers do so, also that of 8f30687, and the manual now tells other pollers to. |
| A repeated `ReserveNonce` does not return its reservation once the tree's name has other children. | It answers `conflict`, which `reservation_follows_the_key_of_its_tree_and_not_the_name` shows. The call then asks for a nonce under another key, and has no field that names the old one. Returning the old funding key would mislead a client without pins. `GetNonce` and `ReleaseNonce` still work. |
