# `--confirm` on a host created keys

**Found by** a model tester (a custodian's deployment from a manifest).

**Scripts** `confirm_on_host_creates_signer_key`, `second_change_fails_on_host`.

**Symptom** On the host of a dropped replica it created a new signer key, and told the owner that the bundle was forged.

**Cause** It guessed from the files whether it ran on a host, and otherwise ran the first step too.

**Fix** `--confirm` only installs. The first step refuses to run without a request beside any installed node, unless all of the owner's directories
are there. The CA's owner checks a bundle before writing it.

**Cost** None.

**Tests** The scenarios. Two tests of `manifest_ceremony` now remove the invitations of the CA's owner, so that it still issues the bundle that the
others must refuse.
