# A clone's write intent was acknowledged on its fork

**Found by** a model, by reading.

**Symptom** After `store recover` on a clone's store, an ID had a second value, although the clone had never confirmed it.

**Cause** The original had confirmed the same intent on a store where that value lost. It then acknowledged or deleted it on the clone's store.

**Fix** [A write requires the confirmed checkpoint](../../store-write-intents.md#a-write-requires-the-confirmed-checkpoint).

**Tests** `intent_that_a_clone_has_repeated_is_not_acknowledged_on_its_store` and `intent_that_a_clone_has_repeated_is_not_deleted_on_its_store`.
