# Calls that a store's stall releases together name a healthy child

**Found by** a model tester (recorded histories).

**Scripts** `store_stall_names_healthy_child`.

**Symptom** After PostgreSQL stalled for 5 s under 200 calls/s, 83 to 87 of 400 calls named a healthy signer with a round trip of 300 ms as `late`. Nothing was recorded.
8f30687 names it in 144.

**Cause** By reading: the burst exceeds the child's pool or window, and `assign_blame` names the blocker however small its share of the call's time was.

**Fix** Open, and not attempted. A call that has waited longer for the store than for the tree could name no child, as one with a reserved nonce does.

**Tests** The scenario is expected to fail. Its mark is not strict, because the machine's speed decides how many calls are late.
