# Repeating a funding transaction counted the channel's payments again

**Found by** a model tester.

**Symptom** `channels_sat` rose from 43,080 to 83,080 at a second `psbt sign`.

**Cause** The repeat used the channel's lowest balance as of the repeat.

**Fix** The first approval stores what the output returned. A splice's own input is still judged afresh: its signature needs the peer's nonce, so a node could get it approved early, and use a repeat to take later income.

**Test** `test_repeated_funding_counts_payments_again`
