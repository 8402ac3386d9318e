# `freeze` keeps failing after the manifest has changed a signer's witness

**Found by** a model tester.

**Symptom** Every process runs, and every replica is frozen, but each `freeze` exits with 1 and asks for a repeat. Only deleting a line of `config.witnesses` ends that.

**Cause** The ceremony removes the signer from the former witness's `signers`. If that witness reloads first, it refuses the signer, and so never saves its removal.

**Fix** **Open.** Have `--confirm` say that signers reload before their former witnesses, and let the error say that the line may go if the witness no longer admits the signer.

**Tests** `test_freeze_fails_after_witness_change` is expected to fail.
