# The loss of a bookmark's only holder admits an older store

**Found by** a model, while reading the rules of the collection (area records).

**Scripts** `lost_holder_admits_old_store`.

**Symptom** Signer `b` is down while `a` confirms the bookmark of an erasure. The coordinator returns from an older disk snapshot, with `bookmark_file`, while `b` runs
and `a` is down. It returns the erased signature until `a` is back. It signs nothing on their tree meanwhile, since that needs `a`.

**Cause** One replica confirms a bookmark, and a collection can end without that replica.

**Fix** None is possible while a coordinator tolerates the loss of either child. Let both signers hold the bookmark of disk D.

| Execution | First | Then the coordinator starts on D, and reaches only `b` | It must |
|---|---|---|---|
| Lost signer | The coordinator and `b` stop, and `a` is lost. | D is current. | return its commitments, so that channels can close |
| Rollback | The coordinator and `b` stop. The coordinator starts, and erases with `a`. D is restored, and `a` is lost. | D is old. | refuse |

D and `b` are in the same state in both. The first step of the rollback is the first row with the signers exchanged, followed by a write. These quorums were worked out, and none was built:

| Quorum | Obstacle |
|---|---|
| A write needs every replica, or a majority | With two children, one that is down stops all records, including the failure that names it. With two sites, a site's loss does, and a distant one slows every answer. |
| A collection needs every replica | A signer that is lost for good withholds all commitments after the next restart, until an operator removes it, which admits the same rollback. |
| A write needs every replica that is not silent | It closes only the window of a bookmark in transit, not this case, and a paused replica would delay every tree by `heartbeat_timeout_ms`. |

[A paused replica](replica-without-bookmark-admits-old-store.md) shows the same for signatures. Keeping `bookmark_file` on a volume outside the snapshot avoids the loss.

**Cost** None.

**Tests** The scenario, which is expected to fail.
