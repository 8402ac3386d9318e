# An interrupted `certificate install` leaves a mismatched key

**Found by** a model, while fixing `failed_install_leaves_mismatched_key` (area access).

**Scripts** `interrupted_install_leaves_mismatched_key`.

**Symptom** The command is killed between its last two renames. The signer then does not start, because tls.key does not match
tls.crt.

**Cause** The certificate and the key are two files, which no single rename replaces.

**Fix** Open. The key is renamed last, so a full disk leaves no mismatch, and repeating the command completes it. An atomic
replacement was not attempted.

**Tests** `tests/scenarios/access/test_interrupted_install_leaves_mismatched_key.py` is expected to fail.
