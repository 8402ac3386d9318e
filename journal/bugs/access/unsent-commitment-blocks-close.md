# A commitment that was never sent blocked every cooperative close

**Found by** a model tester.

**Symptom** After a crash or another signer's outage during a payment, each close was refused for pending HTLCs.

**Cause** The last approved commitment was taken for a sent one.

**Fix** A peer closes only without HTLCs, so the close must pay us our balance *and* the outgoing HTLCs of the peer's latest commitment. Only incoming HTLCs in both sides' commitments prevent it.

**Test** `test_unsent_commitment_blocks_close`, `test_crash_before_storing_commitment_blocks_close`, `honest_node_is_never_refused_and_only_its_own_htlcs_count`. `close_pays_the_latest_balance_to_an_allowed_script` now puts its pending HTLC into both commitments.
