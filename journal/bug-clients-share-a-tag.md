# Two clients can share a limit on reservations

**Found by** a model tester (reserved nonces), as a lead from the code.

**Scripts** None. A unit test shows the collision.

**Symptom** Among 1,000 client names, two have one tag. A signer counts by tag, so such clients lack the 1/16 of the quota that each must leave to the other.

**Cause** The tag is 15 bits of a keyed hash of the name. By calculation, some pair collides in 0.14% of clusters with 10 clients, and in 14% of those with 100.

**Fix** None; the bug is open, and no fix was built. The attempt ID has no spare bits, and signers of 8f30687 parse its layout. Rejected: resolving collisions within the
configured list, which changes the tag of a client that holds reservations, and refusing such a list, which stops a working cluster at its upgrade.

**Cost** None.

**Tests** `clients_have_distinct_tags`, which is expected to fail.
