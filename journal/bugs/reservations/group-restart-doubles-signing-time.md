# After a group's restart, a distant tree needs twice the timeout

**Found by** a model that tested [fetches](../../fetch.md) on real processes.

**Scripts** group_restart_doubles_signing_time.

**Symptom** A tree with a round trip of 1.05 s signs within the default timeout, but not with a reservation from before a group's restart. One of 0.77 s signs in 1.5 s.

**Cause** The record has the nonce ID of the group's previous process, so each call fetches before it signs. Nothing keeps the fetched IDs between calls.

**Fix** The parent sends the restarted group a [FetchAndSign](../../substitutes.md). Only the subtree below the group is visited twice, and only until the entry is rebuilt, which outlasts the call.

**Tests** The scenario, and `reservation_from_before_a_restart_signs_without_a_second_trip_from_the_top` in the simulator.
