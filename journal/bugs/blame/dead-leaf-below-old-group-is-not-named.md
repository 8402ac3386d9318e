# A dead holder below an old group was never named

**Found by** a model tester (reserved nonces, mixed releases).

**Scripts** dead_leaf_below_old_group_is_not_named

**Symptom** With a new coordinator, groups of 8f30687 and a dead leaf, every repeat of a session with a reserved nonce answered
`outcome_unknown` and named the healthy top group as `unavailable`.

**Cause** A group without checks gets a query. Its answer `unknown` has no report, and no signing request follows that would bring one.

**Fix** After an `unavailable` check, the coordinator probes that child if it also supplies no pooled nonces, as it does for an ordinary
session. At the call's deadline, the session fails with the verdict on that child if it names a node below the unavailable one. The reservation stays.
This also covers an old group below a new one. Rejected: sending the attempt after `unknown`, which loses a nonce for each closed link.

**Cost** One probe at a time for each tree and child, during the outage. If the dead holder has a working replica below the old group,
nonces still arrive, and the answer remains `outcome_unknown` with that group.

**Tests** The scenario, and `stopped_leaf_below_a_group_without_checks_is_named_and_keeps_its_reservation`. Both failed without the fix.
