# The ceremony's new replica lifted a freeze, and dropped the owner's approver

**Found by** a model tester (a custodian's deployment from a manifest).

**Scripts** `new_replica_lifts_freeze`, `new_replica_drops_edited_policy`.

**Symptom** A frozen signer that moved to another host and other witnesses signed at once. One whose owner had named an approver in its file signed
without it.

**Cause** A new replica took only the secret key from the existing one's directory.

**Fix** Until its first installation, it takes the freeze of the replicas whose directories are present, and their owner's edits of the enrollments
and of the fields that say what may be signed. The review prints each with its value. A rolled-back source, sources with different edits, and an edit
of a field that the manifest changes too are refused.

**Rejected** Copying the whole configuration, whose addresses, key paths and witnesses belong to one replica. Copying the cordon, since a replica is
often cordoned to be replaced.

**Cost** `ceremony.json` has a further field until that installation.

**Tests** The scenarios.
