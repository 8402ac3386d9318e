# The changes of each release, in full

This is the changelog as it stood at `38f504b0`, before it was [shortened](manual-for-operators.md). It has the fixes and the changes of behaviour
that need no action, and the steps that a later release has made obsolete. [CHANGELOG.md](../CHANGELOG.md) has the current steps.

## After 21bc6881

### Upgrade steps

From a release before 21bc6881, follow [its steps](#21bc6881) too. An upgraded store cannot be downgraded, so back it up first.

1. **Upgrade the witnesses, one at a time,** and [move those on their signers' hosts](#signers-and-their-witnesses). Then set up four store witnesses on distinct hosts:
   `nestsig init witness --coordinator NAME` creates one, and `coordinators = ["NAME"]` with SIGHUP makes an existing witness one.
2. **Upgrade all coordinators together.** Stop them all, and leave their children running. For each, run

   ```sh
   nestsig store upgrade --config coordinator/config.toml \
       --witness w1=w1.example.com:7100 w2=w2.example.com:7100 w3=w3.example.com:7100 w4=w4.example.com:7100
   ```

   It fails, and changes nothing, if the bookmarks of that coordinator or its children show that an embedded or PostgreSQL store is an older copy. Put the current store back, or accept the loss with
   21bc6881's `store recover --accept-data-loss`. The first start checks every kind of store again, and needs half of the children's replicas for that. If it refuses, use this release's `store recover`.
   On PostgreSQL, first grant the coordinators' role `DELETE` on `nestsig_records`, and set `store.member_name` if host names change.
   Repeat it after an interruption. Then start them while all four witnesses run. Clients repeat their calls meanwhile.
3. **Upgrade the groups and signers, one at a time,** in this order.
4. Install the new alert rules. You may delete `store.bookmark`, or your `bookmark_file`, and each `config.bookmarks`. Keep `trees.store.bookmark`.
5. **Copy `backup.key` to another machine** after the first `store backup`, which creates it beside the configuration. If that directory is read-only or not persistent, pass `--identity-file`.
6. **Before you upgrade a client, pin its trees** with `nestsig pin --cluster FILE --invitation FILE`. Without a pin it now rejects a tree's calls, instead of trusting the coordinator's keys.
   Only `sign` with an expected public key still works.
7. Replace `tree export --format xpub` by `--format descriptor`. Wallets derived unspendable addresses from the bare xpub, which the descriptor contains.
8. **On PostgreSQL, back up `record.keys`,** which the first start creates. New signatures are encrypted, so a coordinator needs that file once `audit_secret_key` is replaced.
9. For payment channels, let three replicas of each signer share reservations, after step 3. Later restarts and upgrades then lose none.

`dev up` upgrades its directory by itself, and checks only the coordinators' bookmarks. For the directories of `dev layout`, add `--test-cluster` in step 2 if witnesses share a host.

### Ceremony

- `nestsig ceremony next` sets up or changes a deployment from one manifest, in three commands per owner.
- `nestsig store channels` lists the channels that remain on a tree.

### Wallets

- `psbt sign` signs both rounds of BIP-373 for a 2-of-2 `musig()`, refuses malformed fields of that BIP, and names each form that it cannot sign.
- `tree export` takes `--channel`, `--counterparty-key`, and `--recovery-key` with `--recovery-delay` for a timelocked recovery path.

### Backups

- `backup create --shares 2-of-3` splits the key of a signer's backup among several holders.
- `store backup` encrypts its file, unless you pass `--unencrypted`. Earlier backups still restore.
- A damaged log or manifest no longer prevents a backup. If a partial backup may lack erasures, `restore` withholds its results without `--include-unverified-results`. That includes those of 21bc6881 that omit IDs.
- Passphrases are normalized to NFC, and earlier files still open. A signer's backup records the version of the NestedMuSig2 draft, so 21bc6881 cannot read it.
- Backups need no hard links, and leave no small table files behind. A pipe is refused as the secret of a signer's key.

### Replicated store

- With one of three members gone, the other two can restart, since the store's witnesses show that their disks are current.
- Flushes and purges [no longer stall commits](store-stalls.md). A member's first start copies `raft-log/` into a new format, uncompressed, so keep twice the size of that directory free.
- The leader performs retention, and deletes about 24,000 records per second.
- A failed sync of a watermark file stops writes until the store has reopened.

### Store witnesses

- Store witnesses replace bookmarks. No call is answered without a quorum of them, and no answer needs a child any more.
- After a loss, `store recover` closes the earlier IDs, and withholds their signatures until `store.repeated_erasures` is set.
  Clients whose IDs end in no UUIDv7 need a new prefix, which `--id-prefix` names.
- `bookmark_file` and `store.failover_is_fenced` are gone. `tree_history_file` names the history of trees, which was beside the former. `store upgrade` sets it.
- PostgreSQL: any promotion that keeps the witnessed commits passes, without `pg_read_all_stats`. A restart by Patroni, a WAL archiver, a read-only primary and a full `NOTIFY` queue
  need no operator. The URL takes `keepalives_count`, `client_encoding` and `fallback_application_name`.
- PostgreSQL holds new signatures encrypted. `store restore --postgres-url-file` takes `--config` for that.
- PostgreSQL records its coordinators. Remove a retired one with `store coordinators --remove`.
- `init coordinator` needs `--witness`. A test cluster has four more `witness` processes.
- A device need not keep bookmarks. One that does still works: its capability bits and Bookmark records are ignored.
- The alerts `NestsigStoreWitnessDown` and `NestsigStoreWitnessQuorumLost` replace `NestsigBookmarkFileUnwritable`.

### Signers and their witnesses

**A signer refuses a witness on its own host,** where one restore could leak its key. The previous ceremony created such witnesses.

1. Create each such witness anew on another host, and add it to its signers' `[[witnesses]]`. Send SIGHUP.
2. Upgrade all witnesses. An upgraded signer cannot use an older one.
3. Remove the local entries, which loses the reservations that depend on them, and upgrade the signers. One that has only local witnesses stays unready, and logs why.

In a test cluster, repeat `dev up` or `dev layout`, or add `test_cluster = true` to each signer's `[node]`. A signer or witness that resumes
from a checkpoint, as another process, now loses its reservations.

**Witnesses enforce a freeze,** for all replicas of the signer, also on an older disk.

- Resume a signer with `nestsig unfreeze`. Deleting `frozen` no longer does.
- `freeze` fails unless every witness has saved it. Between the upgrades of its witnesses and of a signer, they save no new freeze or settings of that signer.
- A witness needs a writable directory, and does not start without `config.signers`. It creates that from `config.registers`, with the freezes there. If it has
  neither, run `echo {} > config.signers`. A signer that was resumed only after its witnesses' upgrade needs `unfreeze` after its own.
- A signer that starts with older settings than its witnesses have saved is frozen. Keep its directory writable, and delete `config.started`.

A signer that gains `--allow-counterparty` by SIGHUP reserves nonces at once. A replica without its approver leaves new reservations to its siblings, and a past stall of the
approver no longer rejects later load. A slow approver without a queue gets its whole load within seconds.

### Answers, retention and audit logs

- An erasure that answers `not_found` occupies its ID, so a delayed copy cannot erase a later session. Signing under that ID is a `conflict`: use a new one.
- The retention clock starts at the first call with a UUIDv7 ID, so a store that is created with a wrong system time neither deletes records early nor refuses new IDs.
- A reservation stays for `retention_s` after it was consumed or found lost. Afterwards a watcher reports it through `take_ended_ids`, no longer as lost: call that after a start if your program can be down for so long.
- A repeated `ReserveNonce` answers `nonce_lost` if the nonce is recorded as lost. Reserve under a new ID.
- A coordinator's audit line precedes the record of a new signature, and lookups and repeats no longer wait for theirs. The spool is gone: the first start moves its lines to the log and deletes it.
- A call names no healthy node after a stall of the store, and a short call names the late leaf instead of its group. A signer whose replicas are corrupt or silent is recorded as `failed`.
- A coordinator is not ready while it reaches no child, or lacks a child of every tree while a peer can sign. In the second case clients avoid it too.
- A coordinator refuses to give a former tree's name to other children, since clients of that name would get the former tree's records. Names that it has already reused keep working.

### Sessions with reserved nonces

A session binds its nonce in one trip through the tree. A repeat after a coordinator's crash no longer waits for 8 s.
A failed link, and the restart, removal or silence of a group, lose no reservation once that group, its parents and its children are upgraded.
A session whose holder is paused, slow or corrupt goes through another replica at once, and a reservation no longer waits for a paused one.
A query, the watchers and the new `nonce list` show reservations at risk, and `status` shows a node that lacks a replica as `degraded`.
The nonce epoch therefore also changes with a cordon or a silence.

- After `failed`, only the same request can use the nonce, and another gets `nonce_lost`. To save that reconnection, release the nonce after `failed`.
- A reservation is `consumed` only once it has signed. Repeat a session before you release its nonce: a release discards a result that is not yet recorded.
- An attempt ends with its call. If your tree is slower than `timeout_ms`, raise that.
- A signer that is silent or refuses after a coordinator's crash makes the repeat `failed`, instead of `outcome_unknown`.
- A repeat with a counterparty may reach the signers and their approvers while its coordinator's store lags, as an ordinary one does. It gets the recorded answer.
- Signers may sign although another refuses, as with fresh nonces. An approver may be asked again for a repeat, and within its limit on concurrent calls.
- `nestsig_issued_nonces{kind="reserved"}` includes signed nonces whose sessions are not yet recorded, so a restart at 0 loses none.
- Devices, and groups and signers of 21bc6881, keep signing, but get no Check. Their refusal loses the nonce, and so do a pause of 3 s during the session, their parent's crash before the session is recorded,
  or at the top level a repeat on another coordinator after a call without a result.
  A device avoids that with binding.

### Quotas of reserved nonces

- Coordinators compare what the tree holds with the store, in place of the log of cancellations. That also frees nonces that a crashed coordinator never recorded.
- A `ReserveNonce` that a coordinator's crash has interrupted answers `conflict` if you first repeat it over 10 minutes after a coordinator is back. Reserve under a new ID.
- Groups and signers of 21bc6881, and devices without lists, keep signing. A nonce that was reserved through one, or before the upgrade, keeps its quota if it ends while its holder
  is unreachable. Release it again, or restart the holder. Upgrade the coordinators while every holder is reachable, since they no longer repeat the logged cancellations. Retention deletes that log.

### Overload

- Fixed: a short timeout, such as that of a client's repeat, no longer collapses the throughput of a tree whose latency varies.
- Fixed: a flood of reservations at a full quota no longer takes the signers' CPU time. Concurrent calls of a client share a refusal.
- Fixed: a client that falls behind its calls recovers, instead of letting all of them expire.
- A busy coordinator has [shorter queues](coordinator-io-thread.md). A process that needs more than 70% of a core now uses transparent huge pages, which can add 35 MB. `MIMALLOC_ALLOW_THP=0` prevents that.
- New: the metrics `nestsig_sampled_phase_seconds_total`, `nestsig_sampled_sessions_total` and `nestsig_child_reply_seconds`.

### Connections

- nestsig's own programs negotiate a cipher suite that tolerates the record nonces which a restored machine repeats. Other peers get the standard suites,
  and their connections close after a pause of 5 s instead of 60 s.
- Groups send 30% fewer bytes to children that announce compact paths and Sign deltas. Other children get the same records as before.
- From 16,000 sessions/s, all replicas share the load before any has a queue, so each holds reservations. Below that rate, a short queue no longer moves load to a standby.
- gRPC requests carry the dialed host and port as `:authority`, so a proxy can route by host. A proxy rule that matches `nestsig.internal` must match that host instead.
- A revocation outlasts a restore of the node's disk, and applies to all its replicas. To lift one, remove it and send SIGHUP: a restart no longer does.
  A replicated store's member joins the others only once a quorum of store witnesses has answered it.
- An issuer may sign with ECDSA and SHA-512, or on P-521, and `certificatePolicies` may be critical.
- No coordinator of 8f30687 or 21bc6881 can run beside an upgraded one.

### Session history

- `session list` and `session explain`, also in the API and both libraries, cover the sessions from this release on. A client with `get-session` can now list the IDs of the records that it may read.
- A session's record keeps its time, channel and a hash of its message, also after an erasure.

### Approver

- `nestsig-approver` limits wallet spends and channel updates. It replaces the example approver, whose running copies keep working. To switch, put `--signer` and `--daily-limit-sat` into its configuration with
  `allowed_destinations = ["*"]`. For the first 24 hours, lower the limit by the amounts in `spends.json`.
- `policy_data` has up to 65,536 bytes. A node that is not upgraded gets it empty if it has over 4,096.
- `config check` warns of a tree on which none of the given signers has an approver.

### Payment channels

- `ChannelSigner`, in the crate `nestsig-channel` and in Python, makes a channel node's calls and stores its signatures.
  `nestsig channel-service` serves it over gRPC.
- `nestsig bench --channel-updates` sends a received commitment's three calls in one round trip. `--sequential-calls` gives the earlier order.

### Python client

- A process that is forked while its parent's first client connects can use a new client. It used to hang in rare cases.

## 21bc6881

### Upgrade steps

A running 8f30687 cluster can be upgraded one process at a time, under load. From an earlier release, follow [the steps of 8f30687](#8f30687) too.

**1. Check what the previous manual's commands left behind**

- **Check that each signer's backup still decrypts.** Repeating "What to back up", or following "Add a replica", overwrote `backup.passphrase`.
- Delete superseded `tls.PIN.key` files and `replica.backup`. A replica's directory may hold the first replica's live TLS key.
- If you have replaced a stolen TLS key, also revoke it at its own node.
- If you have replaced a compromised coordinator, revoke every certificate that it had. The runbook revoked only that of the ceremony.

**2. Before the first restart**

1. Run the new `nestsig config check` on every configuration and cluster file. A cluster file may no longer repeat a tree's name, nor a signer a witness, and
   `audit_log.file` must be new, empty or an audit log.
2. Update channel nodes:
   - Use a new nonce ID after any release. A released ID is a `conflict`, even if the release answered `not_found`.
   - Release the reservation after `failed`. A stopped holder now gives `failed` with `timeout` instead of `nonce_lost`, and keeps its nonce.
     So does one that refuses.
   - Keep repeating an `outcome_unknown`. An attempt with a reserved nonce now runs for up to 8 to 60 s, beyond its call.
   - To end a session whose attempt a killed coordinator left and a holder now refuses, release its nonce and repeat it.
3. Leave no half-edited files beside a running node, which now reloads them after a long pause.
4. Make each witness's directory writable; in a container, remove `:ro` from its volume. A read-only witness works, but forgets freezes when it restarts.

| If you use | Then |
|---|---|
| PostgreSQL | Write `%40` for an `@` in the URL's password or database, and turn row-level security off on `nestsig_records`. With TLS, renew an expired root CA. |
| A synchronous standby without `failover_is_fenced` | Run `GRANT pg_read_all_stats TO` the store's role, list the standby in the URL, and set `application_name` in its `primary_conninfo`. Otherwise its promotion needs `store recover`. |
| A coordinator's audit log | Make the directory of `bookmark_file` writable, for a spool of the log's lines. No two coordinators may share that file. |
| The Rust client | Add `..Default::default()` where you build a `SessionRequest` or `ReplicaStatus`. |
| A publication `FOR ALL TABLES`, and a role that does not own the tables | Have the owner run `ALTER TABLE nestsig_schema REPLICA IDENTITY FULL` before you enable retention. |
| A client or the example approver with a TLS key that all users can access | Run `chmod 600` on it. |
| The example approver | Make `--tls-dir` writable, or pass `--state-file`. |
| A device | Repeat `conformance init` and `run`. Mask the top bit of a client tag, and make `quota_exceeded` retryable for pooled nonces. |

**3. Restart the coordinators, then the witnesses, signers and groups,** in this order. While a coordinator of 8f30687 runs,
a release that answers `not_found` has no effect, and retention may delete one that answers `consumed`, so repeat them at least 10 s after the last one is upgraded or removed. An old signer limits a sole client to 15/16 of its quota.
Add the client fields `release_nonces_of` and `removed_trees` only to upgraded coordinators, and run `store export` with the new binary.
To lose no reservation, wait after each cordon until `nestsig_issued_nonces{kind="reserved"}` is 0 on that side. Remove or redefine a tree only once the coordinators are upgraded.

**Scripts and procedures**

- A coordinator is not ready until a child has answered. Do not wait for its `/ready` before you start the children.
  After a restart of all processes it needs a majority of the replicas, or a whole child of each tree, so remove the addresses of lost replicas.
- Only `store recover --accept-data-loss` voids bookmarks. A new audit key or a restart of the children no longer does. Without `failover_is_fenced`, also run it after
  a point-in-time recovery, or after promoting a standby that commits did not wait for. Run it while the children run.
- Start no coordinator on a copy of a live store, which stops the others. After the loss of a site, remove its member of a replicated store.
- Nothing is recorded while no child is reachable. Sessions then answer `outcome_unknown` with their culprit instead of `failed`, and so do
  releases, erasures and expired IDs. Repeat them.
- Run `store recover` and `store init` as the store's user, not as root.
- Update your copies of the runbook's blocks, and repeat a block as a whole after a failure. After restoring a signer at another address, pass `--lost-address`.
- `store backup --directory` of a replicated member needs `--accept-data-loss`. With `--config`, backups and exports read the audit key and contact the children.
- A restore into PostgreSQL needs a database without other records. SIGHUP takes only the password and TLS files from the URL.
- After reducing a PostgreSQL deployment to one coordinator, restart it.
- `psbt sign --output` and `bench --history` refuse to replace a file of another kind. Delete it first.
- `backup replicate` creates a new TLS key, so install a certificate before the first start. `certificate install` deletes the superseded key.
  `certificate request --new-key` fails until you install or delete `tls.next.key`.
- `certificate revoke` fails without a file to edit. In an approver's directory, create `revoked-keys.txt` first.
- `freeze` fails if `descriptor.toml` is invalid or the replica does not answer at `listen`, so run it inside a container. After replacing a group's TLS key, send SIGHUP before `cordon`.
- A group may not have its signer's name. Give `enroll --allow-counterparty=false` to the signers, since it fails for a group.
- `dev layout --store-dir` with one coordinator needs `start.sh --init-store` the first time.
- In `store export`, a reservation may have only `client`, a consumption's ID may be `N/ID`, `path/ID` or `released/ID`, and `subtree` may be a path.

### Stored formats

Everything that 9d3e81e, 972cbe9 or 8f30687 stored opens. 8f30687 misreads the release of an unreserved ID and cannot export the log of cancellations or the decisions of sessions (key prefix `d`), so do not downgrade a coordinator once all are upgraded.
Signers and groups keep their parents' bookmarks in `config.bookmarks`, and coordinators their trees' former keys in `trees.store.bookmark`, beside `bookmark_file`: include it in backups.
Witnesses keep their registers in `config.registers`, and signers their start time in `config.started`. Neither needs a backup.
PostgreSQL's position records have a value, and the other stores keep the key hashes of their last 1,024 commits. 8f30687 ignores both, and refuses a partial backup that lacks IDs.

### Changes

**Records**

- A running coordinator checks its store against all bookmarks whenever that store may have changed, and collects them without resetting live links.
- An answer waits until `bookmark_file` and a child hold its bookmark, which adds a commit, a sync and a round trip. A damaged bookmark is ignored.
- Of two coordinators on different copies of a store, at most one answers with a record once a child that both reach is upgraded, also with different audit keys. Links have the optional record Exchange.
  After a pause or clock step of over 5 s, a coordinator collects bookmarks again. A full store withholds a record that no child's bookmark covers,
  and a coordinator whose shared store is full collects bookmarks every second. A coordinator issues a bookmark once a peer has been silent for 1 s.
- A promoted PostgreSQL server is accepted only if it was recorded as a synchronous standby, or with `failover_is_fenced`.
- No wrong system time advances the horizon. Nothing expires until coordinators have run for `retention_s`, and a restore delays expiry by the backup's age.
- The records of a removed tree stay available. Repeats and lookups are compared under a tree's former keys. A client with `trees` needs the name in `removed_trees`.
- Lookups and repeats agree on `erased` and `expired`, and a repeat finds a record that another coordinator has just written.
  An erasure whose read of the store outlasts its timeout has no effect.
- A backup fails on a directory that the coordinator does not use. An interrupted restore or `store init` is unusable until it is repeated.
- A replicated store elects a leader with slow syncs, and serves beside a full or damaged member, or one of another store. `store remove` needs a ready majority, and can be repeated.
- An embedded store opens after a power loss has torn its manifest, confirms nothing into deleted files, and signs, purges and exports despite a corrupt block of keys or values.
  With damage anywhere in a table file, a full backup writes `OUTPUT.partial` and exits with 1. If it lacks IDs, `store restore` needs `--accept-data-loss`. The alert `NestsigStoreDamaged` reports such a block.
- Lookups, repeated releases and backups work on more kinds of full disk. A coordinator is not ready while PostgreSQL cannot commit,
  and waits 15 s at start-up for a standby that is not streaming.

**Reserved nonces**

- A session checks every holder before it claims its nonce, which costs one round trip. Refusals, pauses, overload, store errors and repeats on other coordinators no longer consume it.
  An approver decides during that check. Links have the optional records Check, Trace and Loss.
- Signers and groups keep their replies under reserved nonces, so a coordinator that is killed during an attempt loses no reservation. Devices may do the same.
  A signer withholds such a reply while a freeze or a rule forbids its request. The audit log's `attempt_ids` include the attempts that a call awaited or took over.
- With several coordinators, one more write precedes each claim, so that no failure is recorded over another coordinator's attempt. Those of 8f30687 take no part.
- Reservations survive added, moved or reordered replicas, also during their attempts, as well as moved witnesses and renamed trees. They avoid a replica that cannot sign.
  One at a replica that a peer coordinator has not met waits up to 1.25 s. Retention keeps a released one for `retention_s` after its release.
- A release frees the signers' quota even if coordinators and groups restart. `release_nonces_of` lets one client release a removed one's reservations.
  Clients no longer share a limit by a collision of their names' hashes, and `NestsigReservationQuotaFilling` fires at 80%.
- A reservation at a cordon or a full quota answers `failed` with that reason. A signer of 8f30687 can be `late` instead, above 200 refusals per second.
  Under load, reserved nonces leave half of a signer's rate limit to other sessions.
- A loss is recorded only once no replica can be the holder, so the restart of a device or an upgraded replica is `unknown` while its sibling is down.
  So is a holder that a coordinator has never met or has removed, while one of its peers is silent.
- A reconnection to a witness no longer looks like a rollback. The nonce epoch also changes when a node has lost all links from its parents, and after `store recover`.

**Blame and overload**

- A refusal is never recorded for another session, and a node's own pause, a handshake or TCP's backoff blames no child. Invalid data is recorded only if no sibling replica can sign.
- A call that is shorter than a silent child's latency answers `outcome_unknown`. A parent opens a second link to a replica that misses heartbeats.
- A PostgreSQL coordinator finds its peers before it serves, and does not start without its status connection.
- A group withdraws the pooled nonces of a silent child, so sessions below its own auditor get a verdict. A cancelled attempt's failure may have a blank report.
- Groups and signers send the same notices: `stale` means only expiry.
- Each flow keeps a share of every window, link and worker pool. Queries and retries are bounded, and stalls and drains reject no calls.
- A call names the child whose failures have cost it the most time. Hedges leave the spare capacity alone behind a known queue.

**Access and keys**

- A failed reload applies only restrictions, of which a mistake blocks only its own field, entry or line, and a reload of unchanged files changes nothing. A new restriction also stops waiting signatures and answers.
- A call that signs returns only after its audit line is written. While that log fails, the coordinator is not ready, and serves only lookups and repeats,
  whose lines go to a spool. Identical calls share a line once it is half full. If it fails too, they answer `outcome_unknown`. `nestsig_audit_log_failing` also covers a signer's blocked write.
- A node reloads its files after a pause of over 5 s, since it may be a snapshot, and a signer that has missed a change freezes itself.
  That needs upgraded witnesses, which save a register of each replica's settings. `freeze` waits up to 5 s for them, and names those that have not saved it.
  A signer that starts on an older disk while its clock is behind its predecessor's start freezes itself too.
- A frozen signer issues no reservations. Cordoning a group takes the replica's own TLS key.
- The manual's command blocks are safe to repeat, and a node starts after an interrupted `certificate install`.
  `backup restore` restores a key whose configuration has become invalid, and warns.

**Clients and tools**

- Clients check each reply against its call. Python warns about empty pins, and works after `fork`. The command line's timeout includes connecting, and with `--timeout-ms` the name lookup.
- `not_found` of an erasure, release or session, and `failed` of a reservation, become `outcome_unknown` while another copy of the call may run.
- `--recorded-only` answers `conflict` for the record of another request, and `invalid_request` if the pins contradict `--expected-public-key`. It returns the partial result of a session that is not complete.
  JSON errors have `session_id`. A reservation has no `tree` while no tree has its key, and then no `funding_key` once it has signed.
- The watcher polls every coordinator, queries each reservation that it tracks, and follows renamed trees. `nonce watch` exits with 1 once all its IDs have ended.
  With retention, untrack a reservation when it ends. Beyond the limit on long polls, `GetNonceEpoch` still returns a changed epoch.
- After `outcome_unknown`, a client's next calls go to another coordinator.
- `psbt sign` refuses trailing data and every invalid vector of BIP-174, 370 and 371, and leaves outputs and unsigned inputs unchanged.
- The example approver's limit holds across repeats, restarts and clock changes. Its downtime does not count towards the 24 hours. `conformance` checks more of a device's obligations.
- `status` shows the worst view of all parents, pairing replicas by their `installation_id`. `bench` releases its reservations when it is interrupted, and lists them in a file.
- `nestsig-faults` matches each answer with the kind, process and time of a fault, checks why a reservation was lost, and lists under `starved` what only the machine's stalls explain.

## 8f30687

### Upgrade steps

A running 972cbe9 cluster can be upgraded one process at a time, under load. From 9d3e81e, follow
[the steps of 972cbe9](#972cbe9) too, and either upgrade through 972cbe9 or stop all coordinators first. 972cbe9 rejects
configuration fields that it does not know, so add a new field just before you restart that process with the new binary.

**1. Before the first restart**

1. Upgrade every approver that copies `request_id` from the request. A signer no longer sends it, and signs nothing until
   the approver computes it as `approver.proto` specifies.
2. Update the clients' programs:
   - Accept the culprit reasons `late`, `interrupted`, `unavailable` and `rate_limited`. `deadline_too_short` is gone.
   - Repeat an `outcome_unknown` with the same ID. It now also answers a session whose signer is alive but always late, is at
     its rate limit, or lacks its approver, audit log or witness. These were recorded as `failed`.
   - A channel node must persist its own commitment's signature and force-close only with that copy, and should erase both
     sessions of an update. It must reconnect on `not_found`, which replaces `expired` for an expired *nonce* ID, and on
     `nonce_lost`, which now also answers a reserved nonce whose holder is late or was killed.
3. Before Linux 6.15, set `rto_min` on the routes between the nodes. The HTTP/2 loss probes are gone.
4. Make each signer's and group's directory writable. It holds the files `frozen` and `cordoned`.
5. Run the new `nestsig config check` on every configuration. `audit_log.file` must now be a regular file or a link to one,
   not `/dev/stdout`, `/dev/null` or a pipe.
6. Find the children that need over 500 ms to answer a Query, such as slow devices or very long links. Raise their
   `heartbeat_timeout_ms` in `[[children]]` as you restart each parent, or it records them as silent.
7. List a child's replicas in the same order in `addresses` at every parent, the preferred one first. Parents now keep to the
   first healthy, near replica until it shows a queue. **That replica holds all reservations, and its loss loses them all.**

**2. Restart the coordinators, one at a time,** and wait for `/ready` after each. While no peer is upgraded, an upgraded
coordinator names a silent child as `late` instead of recording it.

| If you use | Then, before the restart |
|---|---|
| A read-only configuration directory | Set the new `bookmark_file` to a writable path. A coordinator no longer starts unless it can write that file, and the file is empty or has 96 bytes. |
| PostgreSQL without `failover_is_fenced` | Name every connected physical standby in `synchronous_standby_names`, asynchronous ones too. Start-up also refuses further servers behind any address of a host name. |
| PostgreSQL with TLS | Replace an expired CRL or CA, which is now refused. |

**3. Restart the witnesses, signers and groups, one at a time,** and wait for `/ready` after each. With reserved nonces, use
this order, and cordon a 972cbe9 replica with `cordoned = true` and SIGHUP. Delete that line
and send SIGHUP to uncordon it. Until all groups are upgraded, an old one still blames by time, and can name a healthy, busy child.
A 972cbe9 coordinator would show `unavailable` and `rate_limited` as `undisclosed`.

**4. Afterwards**

1. Upgrade the clients, and install the new alert rules and dashboard. The stage `intake` of `nestsig_admitted_calls` and
   `nestsig_admission_limit` is gone; `nestsig_waiting_calls` counts the calls that wait.
2. If you chose your own audit key, repeat `enroll` with `--audit-key` once, so that later invitations keep it.
3. Go through the new production checklist.

**Scripts and programs**

- `store init` and `store restore` no longer void bookmarks. To put a restored, migrated or replacement store into service, run
  `nestsig store recover --config FILE --accept-data-loss` with the coordinators stopped and their children running, and delete
  the other coordinators' bookmark files. This includes a change of `store.kind` to PostgreSQL after a first start.
- A repeated `enroll` no longer turns counterparty sessions off. Use `--allow-counterparty=false`.
- Run `freeze` with the configuration that the replica uses. With a copy, it freezes the listed replicas but exits with status 1.
- `sign` prints `verified: false` without a pin or `--expected-public-key`.
- `scripts/check-constant-time` takes binaries instead of a directory.
- Devices: a second Hello closes a link, and twice the limit of unanswered requests no longer does. Run `nestsig conformance`
  again, which now checks the answers to progress queries.
- Rust: `nestsig_curve::Scalar` is now for public values, and `SecretScalar` for secrets. `SigningInput` and `SumInput` have
  `root_point`, and `NonceInput::compute_digest` is gone.
- `benchmarks/run.py`: `cost` includes `cost-hold`, and `channel-cost` replaces `counterparty`. `custody`, `distant`, `rolling`,
  `outage`, `cores`, `replicas`, `depth`, `traffic`, `slow` and `paused` are gone, as are the examples `link_cost`,
  `signer_throughput` and `verification_cost`.

### Stored formats

Every format keeps its version, and everything that 9d3e81e or 972cbe9 stored opens. 972cbe9 cannot read an enrollment that
`enroll --audit-key` now writes, or a new backup of a frozen or cordoned signer.

### Changes

**Blame and overload**

- A failure is recorded only on invalid data, a refusal, missed heartbeats or a dropped reply. A node that is alive and always
  late is named as `late`, and its session can still be signed. Several coordinators record a silent child only if those that report agree.
- `overloaded` comes only after a call has waited for a stage that was delivering. A stall rejects nothing, and recorded
  sessions are answered under any load.
- A reserved nonce is claimed only once its attempt can start, and not while the link to its holder is closed.
- A repeat that waits behind an unrecorded session takes it over. The Rust client keeps the first `late` culprit across its repeats.
- A node whose workers finish no job for 3 s stops serving its links, so that its parents find it silent.
- Expired requests get no reply, and failure reports are limited in rate and number. Frames of small records no longer grow a
  node's memory, and one replica's notices no longer stall its parent.

**Speed**

- A replica's nonces are withdrawn only on evidence of a fault, never for latency alone. `nestsig_withdrawals_total` counts it.
- The batch interval follows the rate, from 2 to 10 ms. Coordinators align their batches, and reservations and hedges join them.
- Hedges are fewer unless a tree has spare capacity. `Repeat` also recovers the reply to a reservation.
- Links between nestsig nodes use length-prefixed frames without HTTP/2, negotiated by ALPN. Devices and 972cbe9 peers keep gRPC.
- A parent with many children writes its links on several cores, and a group aggregates refills on background threads.
- Signing and counterparty sessions take less arithmetic. The capability *root points* is new and optional.
- A signer changes to another witness after 50 ms instead of 250 ms.
- [Slower than 972cbe9](doubling-the-held-rate.md#what-got-worse): p99 with held requests over delayed links, and at 40,000 sessions/s on 60 machines.

**Records**

- Fixed: an ID could get a second signature through a spare store, a clock that was behind, a failed bookmark write, or two
  PostgreSQL primaries behind one name.
- Fixed: erased signatures stayed in `log-copy-*` directories, and in the leader's log while a follower blocked.
- Fixed: `backup --base` accepted a damaged base, upper-case UUIDs stopped retention, a lost coordinator blocked the others on
  PostgreSQL, and a 9d3e81e store did not open without a temporary directory.
- Fixed: a follower could answer a reservation or a failed session that retention had already deleted.
- On a full disk, backups, rejoining, and the clients' lookups, repeats and `status` work.
- `store verify` is new, and `store restore` can fill a volume's root. PostgreSQL's certificates are accepted as libpq accepts them.

**Signers and their owners**

- `nestsig cordon` and `uncordon`, the state `cordoned` in `status`, and `init device --public-key`.
- `freeze` fails unless the named replica confirms. An unrecorded freeze survives a reload, and backups keep a freeze and a cordon.
- `enroll` keeps the owner's audit key and counterparty setting, and names other changes. `tree create` and `dev up` say what
  they replace. `backup replicate` and `restore` take `--address`.
- On x86-64, every selection by a secret in nestsig's own `k*G` is inline assembly. The image build runs the constant-time check.

**Clients**

- `psbt sign` reads and writes version 2, continues past a signer's rate limit, and refuses a `witness_utxo` that contradicts
  `non_witness_utxo`. `tree export` warns about `XPUB/0/i`.
- Python: `reload_credentials` applies the cluster file's revocations, `AsyncClient` works on several event loops, and a
  cluster without `trees` causes a warning.
- `nestsig bench --channel-updates` and `nestsig-faults run --channel-updates` send a payment channel's calls.
- Fixed: `bench --reservations` reported a valid partial signature as invalid if its reservation had got no answer.

**Operations**

- Nodes load renewed TLS files without SIGHUP, and a peer's expiry metric is the earliest in use.
- A running node survives the limit on threads, and ignores an inherited signal mask or SIGCHLD setting.
- Output files are written through links and pipes.
- `config check` warns about the checklist, and the runbook answers every alert and covers a lost store.
- New: `GET /timeline`; the alerts `NestsigBookmarkFileUnwritable` and `NestsigReservationQuotaFilling`; and the metrics
  `nestsig_child_cordoned`, `nestsig_nonce_quota`, `nestsig_requests_dropped_total`, `nestsig_wrong_hints_total` and
  `nestsig_store_bookmark_file_writable`. `NestsigReservationsLost` also fires after a restart.

## 972cbe9

### Upgrade steps

A running 9d3e81e cluster can be upgraded to this release one process at a time, under load. 9d3e81e rejects configuration
fields that it does not know, so add a new field only when you restart that process with the new binary.
From an earlier version, follow [the steps of 9d3e81e](#9d3e81e) too.

**Before the first restart**

1. Run `nestsig store backup` with the old binary. A coordinator's first start upgrades its embedded or
   replicated store in place, and 9d3e81e can open neither that nor a new backup.
2. Run the new `nestsig config check` on every node's configuration, and fix what it reports:
   - Connections now close when a certificate expires. Renew any that it warns about.
   - A client's `trees` must list all or none of the trees that have the same children.
   - A signer's own name may not be in its `parents`.
   - With several `parents`, each enrollment needs a `parent`, which `nestsig enroll` has always written.
     Add a missing one with `nestsig config set-parent --dir DIR --parent NAME [--tree NAME]...`.
3. Check `NESTSIG_LOG`. An unknown level, a module without a level, or a level below `warn` for a library now
   stops start-up.
4. Upgrade every approver. It must return `request_id`, computed as `approver.proto` specifies, or a new signer
   refuses to sign. Old signers ignore it.

**Restart the coordinators, one at a time,** and wait for `/ready` after each.

| If you use | Then |
|---|---|
| Any store | Let the coordinator write `store.bookmark` beside its configuration file. |
| A replicated store | Delete removed members from `store.members`: after a restart of all members, every listed one must answer. Change no members until all are upgraded. |
| PostgreSQL | `synchronous_standby_names` must wait for every standby in it and in the URL, without `*`. Otherwise set `store.failover_is_fenced = true`, if the primary is always stopped before a promotion. |
| Clients with different identities that share records | List each other in `read_records_of`. A client now reads and repeats only its own sessions and reservations. |
| Several clients that reserve nonces | Each gets at most 15/16 of the available quota. Raise `nonces.reserved` if one needs more. |
| Reserved nonces | Until it is upgraded, a coordinator answers `outcome_unknown` for a reservation that an upgraded one has finished. |

**Restart the witnesses, signers and groups, one at a time,** and wait for `/ready` after each. With reserved
nonces, use this order; otherwise any order
works. When you replace a systemd unit, install `nestsig-signer`, run `systemd-sysusers` on
`deploy/systemd/sysusers.conf`, and `chown -R` the node's directory to `nestsig-ROLE`.

**Afterwards**

1. Upgrade each client, and pin its trees with `nestsig pin --cluster FILE --invitation FILE`. Without pins it
   trusts the coordinator's keys. Old clients reject the file's new `trees` field, which `dev up` and
   `init client` also write.
2. Install the new alert rules and dashboard. Replica metrics gain the label `address`, and
   `nestsig_admitted_calls` and `nestsig_admission_limit` the label `child`.
3. Add every replica's address to each signer's `descriptor.toml`, for `nestsig freeze`.
4. Delete the unused `cluster.json` in an approver's directory, so that the certificate commands recognize it.
5. For the new defaults, delete `vector_nonce_generation = false` and `hedging = "sequential"`, and restart. On
   x86-64, a signer without the first line now uses vector nonce generation. `true` also takes effect without
   IFMA, aarch64 included.

**Possible exposure under earlier versions**

- If your CA followed the guide's `openssl x509 -copy_extensions copy`, check the issued certificates for foreign
  names and `CA:TRUE`, revoke those, and use the guide's new command.
- If a PostgreSQL coordinator ever logged at `debug`, its logs contain signatures.

**Scripts and programs**

- A coordinator no longer creates its store; `init coordinator` and the first `dev up` do. Run
  `nestsig store init --config FILE` once for a new PostgreSQL database, another `store.directory`, or a directory
  that 9d3e81e initialized but never started.
- After you revert a store or restore PostgreSQL, run `nestsig store recover --config FILE --accept-data-loss`.
- A file from `init client` returns no keys until a tree is pinned.
- A gRPC stream must read its replies. Beyond the connection's memory limit, its calls are rejected and it ends.
- Python: building the package needs Rust; its wheel does not. It no longer installs `grpcio` and `protobuf`, has
  no `Cluster.load_credentials`, and rejects unknown fields in a cluster file.
- Rust: `ClusterFile`, `ClientTls` and `ClientOptions` have new fields, and `ErrorCode` has `Expired`.
  `check_nonce_paths` returns `CheckedPath`, and `ReplicationConfig::new` takes a tombstone predicate. In
  `nestsig-curve`, `get_active_backend` replaces `is_vector_backend_active`, `measure_peer` and `Backend`'s serde
  traits are gone, and the examples moved to `nestsig-curve-checks`.

### Stored formats

| Format | Version | From version 1 |
|---|---|---|
| Keys, enrollments and key backups | 1 | Unchanged. A new passphrase excludes a byte order mark; files encrypted with one still open. |
| RocksDB store | 2 | Upgraded at start-up, without a rewrite |
| Replication log and metadata | 2 | Upgraded by the first expiry |
| PostgreSQL schema | 2 | Upgraded when retention starts. The tables are unchanged. |
| Store backup | 2 | Still restores |
| Records | 2 for a finished reservation, otherwise 1 | Unchanged. A `nonce_lost` record may now have no culprit. |
| Store identity, horizon, bookmarks, export lines and audit log lines | 1 | New |

### Changes

- Signers verify their partial signatures before release, and keep their key only in locked memory. A group never repeats a
  contribution, and a replayed approval cannot sign another message.
- New: the `nestsig-signer` binary, `freeze`, `cordoned`, audit logs, an AVX2 back end, `self-test` and hints.
- A parent asks again for an overdue reply, and a lost packet no longer waits 200 ms. Children announce optional capabilities.
- Under load, calls wait for larger batches, and `max_batch_delay_us` defaults to 24,000. Hedging defaults to `adaptive`.
  Admission follows deadlines, and is fair between clients and trees.
- A missing, damaged, foreign or outdated store is refused, and old disks from before a growth no longer form a quorum.
- `store.retention_s` expires UUIDv7 IDs once every coordinator is upgraded. On PostgreSQL it needs `DELETE` on `nestsig_records`
  and `UPDATE` on `nestsig_schema`. `store backup --base` and `store export` are new.
- A paused witness or a changed address loses no reservation.
- Clients derive every key from their pins and verify every result. They can be restricted by `channels` and `id_prefix`.
  The API limits memory, connections and long polls. The Python package wraps the Rust client.
- A revoked key, a removed CA or an expired certificate closes established connections. Logging never blocks, and contains no signature.
- New: `psbt sign`, `certificate revoke`, `backup replicate`, the gRPC health service, a runbook and a Containerfile.

## 9d3e81e

### Upgrade steps

Old and new nodes work together, and stored formats are unchanged.

- `certificate install` used to copy a private key from a PEM bundle into the world-readable `tls.crt` or `ca.crt`.
  If either contains a key, replace that key.
- PostgreSQL: stop the primary *before* a promotion. With a second standby, it otherwise keeps committing.

### Changes

- Shorter tails: a skipped reply is hedged at once, and signers generate nonces on idle-priority
  threads. On a saturated machine, a signer can take a few seconds longer to exit.
- Faster curve arithmetic, replicated writes and leader changes.
- A session with the default timeout stops waiting for a signer 50 ms earlier, to record its failure in time.
- An exhausted hedge budget no longer fails a session that a healthy replica could sign.
- A witness failover at the peak load no longer causes `overloaded`.
- Under overload, calls with a timeout below 1 s are rejected early, instead of all expiring.
- Calls held during a store outage no longer fail with a healthy subtree as the culprit.
- A call held during a store outage keeps its reserved nonce if too little time is left to use it.
- `GET /v1/ping` rejects unknown query parameters, like every other call.
- A node that resumes from a pause just after a deadline no longer blames a child that had answered.
- Both client libraries keep repeating a call whose coordinator is paused.
- A store member refuses to start if a power loss left a gap in its write-ahead log. Replace it with an
  empty one.
- A RocksDB store refuses to start if any table file is missing or truncated; it checked only 16.
  A manifest that lost a compaction no longer causes the deletion of that compaction's output, and a
  corrupt record type in it no longer hangs start-up.
- A store member no longer reports ready, or stops answering its leader, while it applies the backlog
  of a snapshot. A current member stays ready through a short loss of its leader.
- PostgreSQL: a former primary no longer answers `not_found` for a recorded session, and a host that
  does not answer no longer blocks failover.
- PostgreSQL: `VACUUM FULL` keeps erased values while an older snapshot is open.
- A burst of cancelled calls no longer closes an API connection.
- A client that stops before the end of its HTTP/2 preface or HTTP body no longer holds an API
  connection forever. An incomplete body gets the status 408 after 300 s.
- A TOML syntax error no longer quotes its line, which printed a key file given by mistake.
- `config check` enforces the limits of `[store]`. `tree create` and `enroll` change nothing if they
  cannot write `--output`. A witness's descriptor gets the pin of a rotated key.
- `bench` releases its reservations after exceeding a quota, and `dev up` keeps a signer's key if only
  its first replica's directory is lost.
- `init` and `dev layout` bind loopback for `localhost`, instead of all interfaces. Existing
  configurations keep their `listen`.
- `certificate install` no longer copies a private key from a PEM bundle into the world-readable
  `tls.crt` or `ca.crt`.
- `dev up` and `dev layout` refuse a tuning value out of range before they write anything.
- `sign` and both client libraries compare the reply's key with `expected_public_key`.
- Python: a call that races with `Client.close` no longer hangs, and batch calls reject a single string.

## 0.1.0

The first release.

- NestedMuSig2 signing with a path commitment, for trees of up to 256 signers and 8 levels.
- The `signer`, `witness`, `group` and `coordinator` roles, with replicas and hedged attempts.
- Record stores on RocksDB, replicated RocksDB and PostgreSQL.
- Signing with a BIP-327 counterparty, nonce reservations and erasure of results.
- gRPC and HTTP APIs, Rust and Python clients, and a command line.
- A key ceremony, signer policies, metrics, and a conformance check for other signer implementations.

Every stored format is at version 1.
