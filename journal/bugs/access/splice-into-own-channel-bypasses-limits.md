# A node spliced a channel's balance into a channel to itself

**Found by** a model tester.

**Symptom** A node alone got a signed splice, a commitment and its revocation key for 5,944,000 of 6,000,000 sat, past limits of 100,000 and 0.

**Cause** Any registered output counted as the channel's continuation, and the node registers outputs.

**Fix** If the peer's funding key changes, our share counts towards `daily_funding_limit_sat`, which is 0 by default. An owner whose peers rotate that key must raise the limit. [The reasons](../../approver-accounting.md#splices) include why equal basepoints prove nothing.

**Test** `test_splice_into_own_channel_bypasses_limits`, `splice_to_another_funding_key_of_the_peer_counts_our_balance_as_funding`. In `channel_is_funded_updated_spliced_and_closed_with_exact_usage` the peer rotates its key, so its funding limit and expected usage rose by our share.
