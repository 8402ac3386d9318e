# The CLI did not tell a generated ID without a result

**Found by** a model.

**Scripts** `cli_omits_generated_id`.

**Symptom** The JSON error of `sign` and `psbt sign` had no session ID, so a script could not repeat an `outcome_unknown`. A killed
`nonce reserve` could leave a reservation whose ID nobody knew.

**Cause** The ID was only in the error's text, and in the result.

**Fix** The JSON error has `session_id`. `nonce reserve` prints a generated ID to standard error before its call.

**Cost** One line on standard error.

**Tests** The scenario.
