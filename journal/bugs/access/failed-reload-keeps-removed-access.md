# A failed reload ignored removals

**Found by** a model tester (guards and limits; operator's tools).

**Scripts** `failed_reload_keeps_removed_access`, `syntax_error_keeps_removed_enrollment`.

**Symptom** The last client, or a tree whose enrollment was deleted, was still served, although the log said that access settings
had been applied.

**Cause** An absent list counted as invalid, and the enrollments' path came only from the unreadable file.

**Fix** An absent list is empty, the running path is used if the new one is not usable, and the log names what it ignored; see
[the design of failed reloads](invalid-clients-list-widens-access.md).

**Cost** None. [Invalid lines](invalid-enrollment-blocks-removal-of-another.md) were a separate bug.

**Tests** `failed_reloads::enrollments_are_read_with_the_running_settings_if_the_new_ones_are_unusable`,
`failed_reloads::failed_reload_removes_a_tree_and_the_last_client_but_adds_none`.
