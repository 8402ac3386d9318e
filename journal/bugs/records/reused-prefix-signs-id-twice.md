# A reused `--id-prefix` let an ID sign twice

**Found by** a model tester.

**Scripts** `reused_prefix_signs_id_twice`, `prefix_is_reused_with_earlier_backup`.

**Symptom** At a second loss, the same prefix passed the guard, and reopened the IDs that were lost.

**Cause** The guard looked for records in the very copy that lacked them.

**Fix** A recovery first stores its prefix at a quorum of the witnesses, with the branch that it is about to start. It refuses a prefix that overlaps one of a
branch which has answered, or an open one that the witnesses lack. So a repeat may use its own prefix until the first answer. Each such recovery passes all
known prefixes on to new witnesses.

**Rejected** A generated prefix, which clients cannot know in advance. A field in every request, at which a witness of ceed05a4 would close the link of a
running coordinator.

**Cost** `--id-prefix` needs a quorum of upgraded witnesses. A witness that holds a prefix saves format 3, which ceed05a4 cannot read. A store has room for 40
prefixes of 64 characters. A prefix that ceed05a4 opened after the backup is known to nobody.

**Tests** The scenarios, `only_a_saved_prefix_raises_the_format_version` and `prefix_is_used_if_it_overlaps_one_of_a_branch_that_has_answered`.
