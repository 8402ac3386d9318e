# An invalid `parents` dropped valid enrollments

**Found by** a model tester (guards and limits).

**Scripts** `invalid_parents_drop_enrollments`.

**Symptom** Sessions were recorded as failed until the next valid reload.

**Cause** The invalid list was read as empty, so enrollments with an implied parent had none.

**Fix** Enrollments are read with the running parents; see [the design of failed
reloads](invalid-clients-list-widens-access.md).

**Cost** None.

**Tests** `failed_reloads::enrollments_are_read_with_the_running_settings_if_the_new_ones_are_unusable`.
