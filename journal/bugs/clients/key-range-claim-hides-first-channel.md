# The claim of a key range hides an open channel

**Found by** a model tester.

**Symptom** The upgrade from `ceed05a4` loses a node's reservations, and any other channel than its first reconnects. `store channels` then
omits the first one until that reconnects too.

**Cause** The claim is a released reservation for the range's first index. `store channels` takes a release after a loss for the channel's
removal.

**Fix** `store channels` skips a reservation whose ID has a claim's form.

**Rejected** A claim on another key index: each index may be a channel's.

**Cost** The list also skips another client's nonce ID that ends with `keys-` and 30 hex digits.

**Tests** `test_key_range_claim_hides_first_channel`, `test_claim_of_changed_range_hides_its_first_channel`
