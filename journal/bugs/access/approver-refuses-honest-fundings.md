# The approver refuses three kinds of honest funding

**Found by** a model tester.

**Symptom** It refuses a wallet's input beside a peer's input or change, a batch of 100 channels, and the second end of a channel between two nodes of one tree.

**Cause** It takes every input for the wallet's. Above 4,096 bytes `psbt sign` sends a summary without a txid. Both ends of a channel have one key in the state.

**Open** No fix was tried. Inputs could count as they are signed, but a splice must then include the wallet's contribution, or later income could take its place.

**Test** `test_peer_contribution_blocks_wallet_input`, `test_batch_funding_is_refused`, `test_channel_between_own_nodes_is_refused`. Each is an expected failure.
