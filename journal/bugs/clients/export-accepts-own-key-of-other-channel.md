# `tree export` printed descriptors that could not be spent as documented

**Found by** a model tester.

**Symptom** It accepted the tree's own key of another channel as the counterparty's. The manual also said that any Miniscript wallet can use the recovery path,
which BIP-388 wallets cannot.

**Cause** Only the exported channel's keys were compared. BIP-388 needs an extended internal key.

**Fix** A key with the tree's fingerprint as its origin is refused. One without an origin cannot be recognized. The descriptor is unchanged, and the manual now
states its limit.

**Rejected** An extended key of the tree lets a wallet derive addresses that the tree cannot sign for; see [the export](../../wallet-export.md).

**Cost** None.

**Tests** `test_export_accepts_own_key_of_other_channel`, `test_recovery_descriptor_is_no_wallet_policy`
