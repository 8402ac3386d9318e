# Peers keep a node's revocations

## Problem

A group, coordinator or witness that restarted on an older disk accepted every key that it had revoked since. Only signers noticed, through
[their witnesses](witness-freezes.md). No state on the node's own machine can help, since the restore takes it along.

## Options

| Option | Result |
|---|---|
| A coordinator keeps its revocations in the record store | Not built. It covers neither groups nor witnesses, and the store's own links need the revocations first. |
| Groups get witnesses | Not built. Another process per group, for a list of hashes. |
| Peers return a plain list | Rejected. One compromised child could revoke its siblings, or a parent the other parents. |
| The list has a MAC under the node's TLS key | Rejected. A disk from before a rotation could not verify it, and the runbook rotates and revokes together. |
| A node signs what its replicas have revoked | Rejected. What a thief signs would then outlast the revocation of the stolen key. |
| **Each TLS key signs a statement, and peers return it to that name** | Chosen. One mechanism below the state machines serves all four roles. |

A signer's replicas may have no common peer but the revoked parent, so they [also exchange statements directly](bugs/access/revocation-misses-other-replica.md).

## Why nobody waits

A statement is the first message of a link in each direction, and takes effect before the frames behind it. Every read and write of a connection first checks for a
changed trust, since the task that closes connections may run later. An answer therefore needs a link that has delivered the revocation:

| Restored node | Revoked key | Link that every answer needs |
|---|---|---|
| Group | A child's | That of the parent which asks |
| Group or coordinator | A parent's or client's | Those of all children, for a signature |
| Coordinator | Any | Those of a quorum of store witnesses |

## The replicated store's port

A coordinator's key can read and write the store there, with no other link. So a member neither accepts nor opens a connection to other members until a quorum of its `store.witnesses` has replied once.

| Option | Result |
|---|---|
| Wait for another member's statements | Rejected. The revoked key has the members' name, and can answer first. |
| Wait for one witness | Rejected. It may have been down during the revocation, or restored too. Two quorums share two witnesses. |
| Hold back the calls of accepted connections | Rejected. Frames that were read before the revocation arrived would still run. Connections wait in the kernel's backlog instead. |

The price is that a member which starts without such a quorum does not vote or answer `store members`, even if the others have one. That includes a member whose file lists too many replaced witnesses, until a reload.

## Rules

- A statement has a counter per pin, which is odd while the revocation holds. The highest counter wins, so neither the order of peers nor a replay matters.
- Only a reload of a running node lifts a revocation. At a start, an edited file cannot be told from an older one.
- The statement of a key in `tls.revoked_keys` is void. A key that any statement revokes lifts nothing, so a thief cannot lift the revocation of a stolen key at a restored node.
- Every node saves the statements in `config.revocations`. With memory alone, a power loss of the whole site before the restore would lose them.

## What remains

- A revocation that reached no peer is gone. The restored node and all its peers are in the same state as in an execution without it, which must accept the key.
  Devices and nodes of 21bc6881 keep no statements.
- Until its first link to a peer with the statement opens, a restored node accepts the key's connections, by the same argument, unless it refuses all connections.
  They get no signature or record, but can reach a restored witness. `test_isolated_older_disk_accepts_revoked_key` is the expected failure.
- Only keys are covered. A removed CA, parent or client returns with the older file, so revoke its key too.

## Cost

Without a revocation, nothing is signed, sent or saved. With one, each new link carries a certificate chain and 40 bytes per pin. Each read and write of a
connection takes one more atomic load. No speed was measured.
