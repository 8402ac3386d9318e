# A draining group counted as overloaded

**Found by** a model tester, in the area of links.

**Scripts** `draining_group_rejects_calls`.

**Symptom** After SIGTERM to a group, ordinary sessions were rejected without a culprit.

**Cause** A wait for a nonce was judged by the signing stage, in which reserved nonces kept delivering.

**Fix** A wait for a nonce counts as overload only while nonces arrive.

**Cost** None measured.

**Tests** The scenario, and `replies_that_a_stall_delayed_do_not_hide_the_next_stall`, whose stage signs without supplying nonces.
