# `psbt sign` rewrote a key in another wallet's input

**Found by** a model tester (clients).

**Scripts** `psbt_rewrites_uncompressed_key`.

**Symptom** A 65-byte key of `PSBT_IN_BIP32_DERIVATION` came back with 33 bytes, so a wallet that matches by key no longer signed.

**Cause** Every input was encoded again by the `bitcoin` crate, which keeps only the point.

**Fix** An input that is not signed is written from the fields that were read, like the outputs. An input that lists one point in both encodings is
still refused as a duplicate, and nothing is written.

**Cost** None.

**Tests** The scenario, and `uncompressed_key_of_an_unsigned_input_is_preserved`.
