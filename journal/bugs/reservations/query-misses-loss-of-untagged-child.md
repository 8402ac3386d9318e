# A group that gets only queries never finds the loss of an untagged child

**Found by** the simulator's seeds 186 and 425.

**Symptom** A session stays `late` after all faults have ended. Its group's parent sends no fetches, and the child that has lost the part has two replicas without replica tags.

**Cause** A query asked only the likely holder of each part. Either replica may be the issuer, so one answer `lost` decided nothing, and no fetch followed.

**Fix** A query asks every possible issuer. With replica tags, that is still one.

**Tests** `group_that_gets_only_queries_finds_the_loss_of_an_untagged_child`.
