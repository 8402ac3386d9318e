# A client could exceed its limit

**Found by** a model tester (claims).

**Scripts** client_limit_applies_per_parent, client_limit_ignores_earlier_reservations

**Symptom** Through two parents, or before a second client was added, one client took nearly the whole quota.

**Cause** A node counted each parent separately, and a sole client had no tag.

**Fix** The count spans all parents once the parent's own guarantee is used. A parent can send any tag, so it must not limit another's
guarantee. Every attempt has a tag, whose top bit exempts the request of a sole client.

**Cost** Tags have 15 bits. A node of the previous release limits a sole client to 15/16 of its quota, and a coordinator of that release
leaves about half of its clients unlimited, until both are upgraded.

**Tests** `client_limit_spans_parents_but_spares_their_guarantees` and `exempt_reservations_count_against_a_later_limit`.
