# A group that lacks its part hides the fault of a signer below it

**Found by** a model that tested [fetches](../../fetch.md) on real processes.

**Scripts** restarted_group_hides_dead_signer and dead_group_replica_hides_signer_fault.

**Symptom** After a group's restart, or while the replica that issued a reservation was down, a dead or paused leaf was never named. Sessions answered `late` for the group, or recorded its
`timeout`. If the leaf restarts while that replica is down, the reservation stays `unknown` and keeps the other signers' quota.

**Cause** An attempt cannot get past that group, and a fetch that found nothing had no report. The Loss of a sibling decides nothing, since a signer's sibling always sends one.

**Fix** A session's fetch now fails with a report. The restart is **open**: the parent cannot open the sibling's report, and a second kind of Loss that only groups send would break promise 5.
A sealed kind would not help either, because the sibling does not know. It has no entry, and so no replica tag of the signer that issued the part. If the stopped replica had an
address of that signer which the sibling has yet to get, the sibling sees exactly the answers that follow a restart, and the reservation is intact. `unknown` is therefore the only sound answer.
A signer with three replicas loses nothing in a restart, so the case does not arise there.

**Tests** Both scenarios, of which the restart is expected to fail, and in the simulator `silent_leaf_is_named_below_a_group_that_lacks_its_part` and `sibling_that_lacks_the_address_of_a_holder_finds_no_loss`.
