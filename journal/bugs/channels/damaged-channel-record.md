# A damaged channel record returns an invalid signature, or blocks every channel

**Found by** a model tester, area clients.

**Symptom** One bit changes in the main file of a closed channel database. If the record still parses, `get_commitment_signature` returns a
signature that does not verify, without an error. Otherwise `recover` fails, so no other channel can force-close either. By reading, a
damaged nonce or key can make a valid part of the peer look invalid.

**Cause** Neither SQLite nor the JSON record has a checksum, and `get_commitment_signature` does not verify. `ChannelSigner::recover` stops
at the first record that it cannot parse.

**Fix** **Open.** Verify the signature before returning it, and store a checksum with each record. Keep a damaged channel listed, and fail
only its own calls with a storage error.

**Tests** The scenarios `damaged_channel_record_returns_invalid_signature` and `damaged_channel_record_blocks_other_channels` are expected
to fail.
