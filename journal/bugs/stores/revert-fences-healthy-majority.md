# `store revert` on one member stopped a healthy majority

**Found by** a model tester.

**Scripts** `revert_on_one_member_fences_healthy_majority`.

**Symptom** The witnesses refused the two running members, and the command advised emptying their directories.

**Cause** Only a lock showed whether the store was in use, and that covers one directory.

**Fix** A recovery fails while a member answers with a store. It also fails while a witness has accepted a proposal within 3 s on a link that is still open.
That covers every kind of store, and a drill that has production's witness credentials. The advice is now to move the other directories elsewhere.

**Rejected** An option that overrides the check. A coordinator that cannot be stopped can be revoked at the witnesses.

**Cost** A recovery takes up to 3 s longer after a machine's loss, or if a witness is down. A witness of ceed05a4 reports no coordinator.

**Tests** The scenario, and `test_copy_runs_beside_original`.
