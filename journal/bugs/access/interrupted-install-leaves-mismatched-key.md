# An interrupted `certificate install` leaves a mismatched key

**Found by** a model, while fixing `failed_install_leaves_mismatched_key` (area access).

**Scripts** `interrupted_install_leaves_mismatched_key`.

**Symptom** The command is killed between its last two renames. The signer then does not start, because tls.key does not match
tls.crt.

**Cause** The certificate and the key are two files, which no single rename replaces.

**Fix** The command first adds the new key to the key file, then replaces the certificate, and then drops the old key. A node uses
the key that matches its certificate. Rejected: letting the node fall back to `tls.next.key`, which a backup omits and the runbook
tells an owner to delete.

**Cost** Until the command is repeated, another program that reads the key file takes the old key.

**Tests** The scenario, which now kills the command at each of its syncs and at its last rename.
