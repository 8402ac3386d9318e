# `psbt sign` accepted files that describe two transactions

**Found by** a model tester, area approvals.

**Scripts** `psbt_version_0_with_version_2_fields`.

**Symptom** 13 of BIP-370's 24 invalid vectors were signed. Another wallet showed the outputs of the version 2 fields, while
the unsigned transaction was signed.

**Cause** The `bitcoin` crate keeps version 2 fields as unknown ones, and its `Height` allows 0.

**Fix** Every map's keys are checked: version 2 types occur only in version 2 and have no key data, and each type is a
minimal CompactSize, so that no field hides behind a longer encoding. A required height of 0, a negative amount and flags of
another length than one byte are refused too.

**Cost** A wallet that leaves version 2 fields in a version 0 file gets an error that names the field.

**Tests** The scenario, `exactly_the_invalid_vectors_are_refused` (all 99 vectors of BIP-174, 370 and 371) and
`ambiguous_version_2_fields_are_refused`. BIP-174's four vectors that fail a signer's checks are well-formed and are read;
they have no Taproot input to sign.
