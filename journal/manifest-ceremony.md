# The ceremony from one manifest

## Problem

A model set up the ten signers of `custody.toml`, replicated, by following the manual. That took 17 owners 182 commands, 126 file transfers and 18 edits
of configuration files. Adding one member took 45 more commands.

## Result

`deploy/ceremony.toml` has that tree with three replicas per signer: 16 owners and 59 processes. A test runs it.

| | Single steps, 45 processes | Manifest, 59 processes |
|---|---|---|
| Commands per owner, before starting the processes | 10.7 on average | 3 |
| File transfers, besides the manifest | 126 | 30: a request from, and the bundle to, each owner but the CA's |
| Edited files | 18 | 0 |

Each owner also compares one code with the others, and moves its directories to their hosts.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who talks to whom | Everyone to the CA's owner, who needs every signing request anyway. A group's key is a function of public keys, so each owner computes it. | Descriptors up and invitations down take two rounds per level, so the count of commands grows with the depth. |
| What is confirmed | A hash of the manifest and the whole bundle | The tree key alone. It shows that the owner is a member, but not that the CA's owner left the witnesses' pins, the audit key and the CA unchanged. |
| The code's length | 256 bits | A short code. Whoever assembles the bundle can search for two bundles with one code. |
| The next step | Derived from the files that are present | A step counter, which a crash or a resent file would contradict. |
| A change to a running deployment | A three-way merge against the last generated fields | Writing the files again would undo `certificate revoke` and a `frozen = true`. Never touching existing files would leave the 20 edits that a new tree needed. |
| Validation | Every file is generated with placeholder keys before any real key exists. | A second set of rules for the manifest |

If all owners have the same code, and each has found its own keys in the bundle, then every key in it is its owner's. So the code is printed only where the owner's request
is present. On a host, which has only some directories, the command accepts a code but never shows one, and the error for a wrong code does not name the right one.

The CA issues certificates before anyone confirms. A forged request therefore gets a valid certificate, although its bundle is then refused. When a later request replaces
a key, the CA's command writes the earlier certificate to a file and asks for its revocation.

## Interruptions

A scenario kills the command at each of its renames, and repeats it. That found an installation that stopped between `tls.crt` and `ca.crt`, after which the repeat
took the first file for both. The store is now created before the certificates, so that a partial one is known never to have served, and is deleted.

## Costs

Every owner reads the whole tree, which promise 5 keeps from a parent process. Owners who need that secrecy use the single steps, as do devices, an external CA and PostgreSQL.

An owner creates all its keys on one machine, including the TLS keys of its witnesses, and moves them.

## The channels that remain

Only the channel node knows that a channel is closed, and its database is locked while it runs. The record store can infer it: an open channel has a reservation,
and a removed one has released its last. `store channels` reads the store once, and keeps only releases and losses in memory. A second pass would tell a consumed reservation whose record was
never shrunk from an open one, but a channel that is updated between the passes would vanish. The single pass errs towards listing a channel, with two exceptions: retention deletes
old losses, and a node may stop between a signature and its next reservation after an earlier release. The manual therefore also asks for the node's own list.
