# A repeated recovery closed every ID of a complete store

**Found by** a model tester.

**Scripts** `interrupted_recovery_closes_all_ids`, `repeated_migration_closes_all_ids`.

**Symptom** After an interrupted `store recover`, or a repeated migration, the command accepted a loss although no record was missing.

**Cause** A witness kept only its checkpoint on the previous branch. After the first run, that was a branch which had answered nothing, and which the copy did
not contain.

**Fix** A witness keeps its replaced checkpoint while that covers every answer that it knows. A copy on a later branch then needs no comparison, since the
recovery that began its branch covered those answers. The command also completes an interrupted recovery before it starts a branch.

**Wrong guess** That the position of the latest answer suffices, without a change to the witnesses. Those that `--replace-witnesses` has installed know no
earlier answer, so every older copy would count as complete. For the same reason, an empty replaced checkpoint is never kept.

**Cost** No format changes. With upgraded witnesses, `store recover` of ceed05a4 closes IDs if it follows a recovery without any answer.

**Tests** The scenarios, `repeated_recovery_closes_ids_only_after_an_answer_that_the_copy_lacks` and
`replaced_checkpoint_outlasts_only_branches_without_an_answer`.
