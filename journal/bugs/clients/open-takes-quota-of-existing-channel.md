# `open` took the quota that an existing channel needed

**Found by** a model tester.

**Symptom** At a full quota, a new channel took the slot that a commitment had just freed, and `revoke` failed.

**Cause** Both competed for it on equal terms.

**Fix** While a reservation of a funding with a commitment is refused for the quota, a new funding is not started, and one that has just got a slot releases it.

**Rejected** A spare reservation per `open` doubles its cost, and still competes for the slot.

**Cost** Once a quota was met, a new funding waits for the reservations in progress. Other signers of the tree can still take the slot.

**Tests** `test_open_takes_quota_of_existing_channel`
