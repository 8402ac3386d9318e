# A recovered fork returned a second nonce or signature

**Symptom** After `store recover` on a copy that was written while another copy answered, an ID that went to both had a second value.

**Cause** Nothing told the records that the copy had never confirmed from the others.

**Fix** [Write intents](../../store-write-intents.md).

**Tests** `durability/forks.rs` and `test_recovered_fork_returns_second_value`.
