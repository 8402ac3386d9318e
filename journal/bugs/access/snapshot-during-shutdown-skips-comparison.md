# A snapshot of a stopping signer skips the comparison of its settings

**Found by** a model, as a lead from reading (area access).

**Scripts** None. A stopping signer accepts no link, so only a parent that keeps its link to the restored machine can reach the copy, during the rest of its drain.

**Symptom** By reading, a copy of a draining signer signs with an issued nonce, although a later process has recorded other settings.

**Cause** A stopping process ignored the register, because it shares its directory with its successor, and its freeze would have stopped that one.

**Fix** It compares the register with the settings that it last applied. If it is outdated, it erases its nonces instead of freezing itself. It issues no new ones.

**Cost** If a successor with other settings starts before the drain has ended, the stopping process's remaining requests get `nonce_lost`, with the cause `conflict`.

**Tests** `registers::stopping_process_signs_only_while_its_successor_has_the_same_settings`.
