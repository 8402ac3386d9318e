# A peer used up the limit of all channels for free

**Found by** a model tester.

**Symptom** Five batches of failing HTLCs counted 999,750 of 1,000,000 sat, and other channels then refused payments.

**Cause** The opener's fee for each HTLC counted as a decrease, each time.

**Fix** The fee for incoming HTLCs does not count, and the rest only at a new maximum. Counting the maximum of all of it would still have given a peer 207,690 sat per channel. See [the accounting](../../approver-accounting.md#fees).

**Test** `test_incoming_htlcs_exhaust_channel_limit`, `peer_alone_needs_no_limit`. `every_way_of_lowering_our_output_counts` had required this bug, and now raises the fee with outgoing HTLCs.
