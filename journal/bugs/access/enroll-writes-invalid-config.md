# `enroll` wrote an invalid configuration

**Found by** a model tester (reloads).

**Scripts** `enroll_writes_invalid_config`.

**Symptom** A signer no longer loaded after it was enrolled below a group of its own name.

**Cause** The new parent was not checked against `node.name`.

**Fix** `enroll` refuses that invitation, and `init group` refuses the name of a child. `enroll` also refuses
`--allow-counterparty=false` for a group, where it had no effect.

**Cost** None.

**Tests** `ceremony::enrollment_that_cannot_take_effect_is_refused`.
