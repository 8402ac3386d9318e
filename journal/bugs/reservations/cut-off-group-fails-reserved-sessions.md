# A group's replica that is cut off from a child fails its reserved sessions

**Found by** a model, by reading.

**Symptom** Sessions were recorded as `failed` with that child's `timeout`, although the group's other replica had a link to it.

**Cause** A holder's verdict was final, and the fetch that followed spent all of its time at the same holder.

**Fix** A [substitute](../../substitutes.md) is asked after a verdict if the holder has withdrawn its pooled nonces, or alone announces no replication. Its health was tried first, and did not show the fault.
Asking after every verdict would give a denied request another chance at the approver.

**Tests** `sibling_signs_for_a_group_that_is_cut_off_from_a_child`.
