# A damaged or replaced witness could accept an older copy

**Symptom** A witness whose newer slot was damaged voted with its previous state. Witnesses that `--replace-witnesses` had replaced kept voting for the old store.

**Cause** Damage looked like a torn save, and a store did not know where its witnesses were.

**Fix** [Checksums per sector](../../store-witness-process.md#the-checkpoint-file), and [a check that the replaced ones are stopped](../../store-witnesses.md#retired-witnesses), which also proves that unreachable ones have no fix.

**Tests** `damage_to_the_newer_slot_never_yields_the_older_state` and `test_replaced_witnesses_keep_running`.
