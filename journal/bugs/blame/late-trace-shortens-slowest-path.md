# A late trace shortened a session's slowest path

**Found by** a model, when `explanation_has_the_path_of_a_slow_leaf` failed once on a busy machine.

**Symptom** `session explain` named a group instead of the slow leaf below it.

**Cause** By reading: a slow attempt is traced repeatedly, and each result replaced the previous one. A report that misses its margin ends at an ancestor.

**Fix** A path is not replaced by one of its ancestors.

**Test** `trace_that_ends_at_an_ancestor_keeps_the_longer_path`
