//! The details that `--help` prints after the options.

pub(super) const RECOVER: &str = "\
It starts a new branch, after which the witnesses refuse every other copy of the store. After an
interruption, repeat it. If the store has every commit that a client has seen, nothing else changes.
Otherwise it closes these IDs:

  Ending in a UUIDv7  Up to the cutoff, which is the latest time that the witnesses have seen in a
                      recorded ID. It is at least the present for a new store, a partial backup or a
                      copy from before `store upgrade`. If it is over 10 minutes ahead, the command
                      fails until --cutoff-ms sets one.
  Any other           Unless it starts with --id-prefix.

Repeat the command to open a further --id-prefix, or to set another --cutoff-ms.

It fails before any change if the witnesses see a coordinator that serves, if a member of a replicated
store runs, or if --id-prefix overlaps one that clients may have used since an earlier recovery.

The store may be a fork, whose last records another copy has answered differently. So the command
discards each coordinator's last sessions and reservations, unless the store is known to be merely
older. `store backup --config` records that for an idle store, and a witness knows it for its last
65,536 commits, or 64 after a restart.

It needs a quorum of the store's witnesses, and one of the latest list that any witness holds, so use
the current store.witnesses and not those of a backup. If either quorum is lost for good, or the two
lists share too few witnesses, stop every witness that is not configured, for good, and add
--replace-witnesses. The cutoff is then the present. A replaced witness that returns still accepts
the old store, so give the new coordinators other TLS keys, and have the children revoke the old ones.";

pub(super) const BACKUP: &str = "\
It writes every record that was durable at its start, and a stopped coordinator cannot start meanwhile.
With --config, it fails on a directory that the witnesses contradict, or that a running member does not
have open. A member must catch up within 30 s. An incomplete-* file that a killed command leaves is safe
to delete.";

pub(super) const RESTORE: &str = "\
Run it as the coordinator's user. The directory may be a volume's root. PostgreSQL takes one full
backup, and must have no other record. Nothing opens the result of an interrupted restore, and a repeat
deletes only that result. The restored store serves nothing until `store recover`.

After the restore of a partial backup, the calls with its unreadable IDs fail. If the backup may lack
IDs, it needs --accept-data-loss, and `verify` and `backup --base` refuse it. If its store's log, write
counter or a table file's unique ID could not be verified, any result may be an erased one. The calls
with its IDs then fail, unless you add --include-unverified-results.";

pub(super) const EXPORT: &str = "\
Each line has `version` (1), `id`, and a `type` with these fields:

  session      tree, client, request_digest, and outcome: signed, partially_signed, failed, nonce_lost
               or erased. Where they apply: public_key, signature, public_nonce, partial_signature and
               culprits. An ID that was erased unused has only client and outcome.
  completion   outcome (signed or erased) and signature, for a partially signed session that a repeat
               completed.
  reservation  tree, client, channel, public_nonce, and funding_key, which is null once it has signed.
               An ID that was released without a reservation has only client.
  consumption  state (consumed, released or lost), with session_id or subtree. The ID is N/ID after N
               claims whose sessions have failed, or that 21bc6881 took over. A loss names a top-level
               child, and path/ID has any longer path. released/ID is a release that followed a claim
               of 21bc6881.

It omits the log of cancellations of 21bc6881, and its decisions between a claim and a failure.";
