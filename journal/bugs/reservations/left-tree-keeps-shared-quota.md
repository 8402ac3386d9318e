# A tree that a signer had left kept its shared quota

**Found by** a model tester.

**Scripts** left_tree_keeps_shared_quota

**Symptom** After a signer had left a tree, that tree's reservations kept the quota through every rolling restart.

**Cause** The former parent cannot connect to release them, and each restarted replica copied them back and counted them.

**Fix** A replica counts a copied entry only if it is enrolled for that tree and parent. A rolling restart thus frees the quota, as a restart does without sharing.

**Rejected** Closing such entries. One replica with outdated enrollments would end its peers' reservations.

**Cost** The entries keep their memory until the table is dropped.

**Tests** The scenario.
