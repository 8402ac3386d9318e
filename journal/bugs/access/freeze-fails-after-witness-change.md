# `freeze` keeps failing after the manifest has changed a signer's witness

**Found by** a model tester.

**Symptom** Every process runs, and every replica is frozen, but each `freeze` exits with 1 and asks for a repeat. Only deleting a line of `config.witnesses` ends that.

**Cause** The ceremony removes the signer from the former witness's `signers`. If that witness reloads first, it refuses the signer, and so never saves its removal.

**Fix** A former witness that denies the signer access no longer blocks `freeze`, since it serves no older disk of that name either. Each freeze
asks it again, and the replica keeps trying, so it gets the freeze if it admits the signer later.

**Rejected** Advice on the order of the reloads, which different owners run. Keeping the signer in the former witness's `signers`, which would let
older backups sign.

**Cost** None.

**Tests** `test_freeze_fails_after_witness_change`.
