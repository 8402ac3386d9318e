# After an incident, the ceremony installed the stolen key again

**Found by** a model tester (a custodian's deployment from a manifest).

**Scripts** `ceremony_pins_revoked_witness_key`, `ceremony_enrolls_compromised_audit_key`, `ceremony_installs_removed_ca`.

**Symptom** A new signer pinned a witness's stolen key, a new tree was enrolled with the compromised audit key, and new nodes trusted only the removed
CA.

**Cause** Requests and bundles kept the keys of the first day.

**Fix** The first step reads a present directory's current pin and audit key, and the bundle has the CA in `ca`. Every later step refuses a bundle
with other keys than a directory, a witness's key that a directory has revoked, an audit key that its enrollments have replaced, or a CA that it does
not trust. A list entry that already has its new value is no conflict.

**Rejected** Issuing all certificates again under a new CA, which would certify the stolen keys of the first requests.

**What remains** If no owner shows the ceremony a current directory, only `--confirm` on the hosts can refuse, after the new directories were
installed. Repeating the steps corrects their pins and audit key, but not their CA.

**Cost** A deployment with such a change must show the changed directory once.

**Tests** The scenarios, `manifest_ceremony::rebuilt_coordinator_and_rotated_witness_follow_the_manifest`, and
`list_entry_that_already_has_its_new_value_is_no_conflict`.
