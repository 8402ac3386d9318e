# A changed range reused a channel's key

**Found by** a model, in a trial of the Python package.

**Symptom** After `key_indexes` was extended downwards, `open` returned the index of a closed channel, and so its funding key. A channel service that
restarted without its `--first-key-index` would have entered another service's range.

**Cause** The storage counted openings, and the index was the range's start plus that count. Only a comment said that the start must not change.

**Fix** The counter is the next index itself, and the range's start is only its lower bound.

**Test** `changed_range_never_reuses_a_key_index`
