# A revocation of the parent's key missed the signer's other replica

**Found by** a model tester (policies and freezes).

**Scripts** `revocation_misses_other_replica`.

**Symptom** Ten seconds after one replica had revoked the coordinator's key, that coordinator got 5 of 5 signatures through the other.

**Cause** Only a common peer carried a statement of revocations to a sibling, and the only one was the revoked parent. A group's and a coordinator's
replicas also share their children.

**Fix** [The replicas' own links](freeze-misses-replica.md) carry the statements of their name in both directions, and a starting replica gets them
before it listens.

**Rejected** Delivery by `certificate revoke`, which edits files and needs no running node. It would also miss a replica that is down.

**Cost** None beyond those links.

**Tests** The scenario.
