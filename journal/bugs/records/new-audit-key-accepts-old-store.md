# A new audit key made an older store usable

**Found by** a model tester (operator's tools).

**Scripts** `new_audit_key_accepts_old_store`.

**Symptom** A refused copy signed a recorded ID again once `audit.key` was replaced.

**Cause** Bookmarks that failed authentication were dropped, even the one in the coordinator's own file.

**Fix** The own file counts under any key. That alone would miss a snapshot that includes the file, so each branch of a store also
keeps the derived keys that were used with it, and the children's bookmarks count under any of them. `store recover` starts a
branch without them, and a backup omits them, so a compromised coordinator's key does not outlive the recovery.

**Cost** A child that can also read the store can forge a bookmark, which stops the coordinators but reveals and signs nothing.

**Tests** `new_secret_voids_no_bookmark_until_a_loss_is_accepted` and
`own_bookmark_counts_under_a_key_that_the_store_has_never_seen`, and each script's scenario.
