# Calls that a store's stall releases together name a healthy child

**Found by** a model tester (recorded histories).

**Scripts** `store_stall_names_healthy_child`.

**Symptom** After PostgreSQL stalled for 5 s under 200 calls/s, 83 to 87 of 400 calls named a healthy signer with a round trip of 300 ms as `late`. Nothing was recorded.
8f30687 names it in 144.

**Cause** The burst exceeds the child's pool or window, and `assign_blame` names the blocker however small its share of the call's time was.

**Fix** A session or reservation whose first read has taken over half of its time names no child as `late`, and says how long the store took. Verdicts are unchanged.
Requiring half of the call's time of the *blocker* was not enough by reading, since a short round names a distant child too.

**Cost** Such a call does not name a child that is late as well. Its repeat does.

**Tests** The scenario, and `calls_that_a_store_stall_releases_together_name_no_child`, in which 131 of 411 calls named a child before.
