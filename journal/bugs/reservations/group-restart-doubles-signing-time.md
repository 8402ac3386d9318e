# After a group's restart, a distant tree needs twice the timeout

**Found by** a model that tested [fetches](../../fetch.md) on real processes.

**Scripts** group_restart_doubles_signing_time.

**Symptom** A tree with a round trip of 1.05 s signs within the default timeout, but not with a reservation from before a group's restart. One of 0.77 s signs in 1.5 s.

**Cause** The record has the nonce ID of the group's previous process, so each call fetches before it signs. Nothing keeps the fetched IDs between calls.

**Fix** Open. The coordinator could keep them, and let a fetch outlast its call.

**Tests** The scenario is expected to fail.
