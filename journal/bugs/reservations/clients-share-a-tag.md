# Two clients could share a limit on reservations

**Found by** a model tester (reserved nonces), as a lead from the code.

**Scripts** None. A unit test showed the collision.

**Symptom** Among 1,000 client names, two had one tag. A signer counts by tag, so such clients lacked the 1/16 of the quota that each must leave to the other.

**Cause** The tag was 15 bits of a keyed hash of the name. By calculation, some pair collides in 0.14% of clusters with 10 clients, and in 14% of those with 100.

**Fix** The coordinator resolves collisions within its `[[clients]]`: the first entry keeps the hash, and a later one gets the next value that is nobody's hash.
This had been rejected because it can change the tag of a client that holds reservations. That affects only a client in a collision, whose existing reservations
then count against the other, as all of them did before. A tag plays no part in signing or cancelling.
Rejected: a longer tag. The only spare bits are in the attempt's number, and a shorter number would let one attempt's cancellation destroy another's nonce.

**Cost** None measured. Coordinators that list a colliding pair in different orders count it as one client, as before.

**Tests** `clients_have_distinct_tags`, whose callers now carry the list of clients, and `appended_clients_leave_the_earlier_tags`.
