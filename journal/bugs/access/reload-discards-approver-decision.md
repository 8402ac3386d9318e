# A reload discarded the approver's decision

**Found by** a model tester (reloads).

**Scripts** `reload_discards_approver_decision`.

**Symptom** A request that the approver first denied was signed.

**Cause** A reload gave each pending approval a new ID, so the first answer matched nothing.

**Fix** See [the rule for waiting requests](reload-charges-rate-limit-again.md).

**Cost** None.

**Tests** `policy::unchanged_policy_neither_charges_nor_asks_again` in nestsig-node, and
`policy::new_approver_decides_the_waiting_requests`.
