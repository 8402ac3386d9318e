# `psbt sign --replace-nonces` releases any reservation that the PSBT names

**Found by** a model tester, area clients.

**Symptom** The other wallet of a joint PSBT puts the ID of a payment channel's live reservation in the proprietary field. `psbt sign`
fails and advises `--replace-nonces`, which releases that reservation. No watcher reports a release, so a payment finds it. The other
wallet must know or guess the ID, which a UUIDv7 prevents.

**Cause** `JointKey::remove_own_nonce` returns the field's ID, and `sign_inputs` releases it. Only round 2 compares the reservation with
the PSBT, which is untrusted. By reading, an unused ID is closed for good too.

**Fix** **Open.** Query each ID first. Release it only if its tree, channel and public nonce are those of the input, and otherwise warn.

**Tests** The scenario `psbt_releases_foreign_reservation` is expected to fail.
