# A repeated step of "A stolen TLS key" drops appended certificates

**Found by** a model, by reading (area access).

**Scripts** `repeated_step_drops_stolen_certificate`.

**Symptom** An owner appends further certificates to `stolen.crt`, as step 1 says, and repeats its block. Their keys are then never revoked.

**Cause** The block copied over the file.

**Fix** It appends.

**Cost** The file can list a certificate twice, which `certificate revoke` accepts.

**Tests** The scenario.
