# A slow upgrade refused an intact store

**Found by** a model tester (operator's tools).

**Scripts** `upgrade_with_retention_refuses_store`.

**Symptom** With retention, the second coordinator to be upgraded from 972cbe9 called the store an older copy.

**Cause** That release's sweep deletes every expired position, and the check demanded a successor for any newer release's
bookmark.

**Fix** An expired position also passes if 972cbe9 has used the branch and no earlier position is left, which only its sweep
causes. An older copy keeps the earlier positions. Issuing bookmarks in the old form during the upgrade would not have helped
those that 8f30687 has already issued.

**Cost** None.

**Tests** `sweep_of_972cbe9_refuses_no_intact_store_and_excuses_no_older_copy`, and each script's scenario.
