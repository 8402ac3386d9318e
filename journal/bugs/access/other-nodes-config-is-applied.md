# Another node's configuration was applied

**Found by** a model tester (reloads).

**Scripts** `other_nodes_config_is_applied`.

**Symptom** A file that failed the name check replaced the policy, parents or clients.

**Cause** That failure was treated like any other.

**Fix** Such a file counts as unreadable; see [the design of failed reloads](invalid-clients-list-widens-access.md). An
intersection would have locked out the real parent.

**Cost** A typo in `node.name` also voids the file's restrictions. The file `frozen` still applies.

**Tests** `failed_reloads::no_failed_reload_widens_*`,
`failed_reloads::enrollments_are_read_with_the_running_settings_if_the_new_ones_are_unusable`.
