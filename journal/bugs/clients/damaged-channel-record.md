# A damaged channel record returns an invalid signature, or blocks every channel

**Found by** a model tester, area clients.

**Symptom** One bit changes in the main file of a closed channel database. If the record still parses, `get_commitment_signature` returns a
signature that does not verify, without an error. Otherwise `recover` fails, so no other channel can force-close either. By reading, a
damaged nonce or key can make a valid part of the peer look invalid.

**Cause** Neither SQLite nor the JSON record has a checksum, and `get_commitment_signature` does not verify. `ChannelSigner::recover` stops
at the first record that it cannot parse.

**Fix** A signature is verified before it is returned. A record that does not parse stays listed, fails only its own channel's calls, and
can be removed. A damaged nonce that still parses is not detected.

**Rejected** A digest of the closed file would refuse all channels for one bit.

**Cost** One verification per force close.

**Tests** `test_damaged_channel_record_returns_invalid_signature`, `test_damaged_channel_record_blocks_other_channels`
