# A removed client still received signatures

**Found by** a model tester (guards and limits).

**Scripts** `removed_client_still_receives_signatures`.

**Symptom** Sessions that were waiting during the reload were signed and delivered seconds later.

**Cause** A call was authorized only on arrival.

**Fix** A reload marks each client entry that it removes or narrows, and every later answer to a call of that entry becomes
`outcome_unknown`. A repeat is authorized again. Checking each answer against the new entry would need the record's tree and owner
in the API.

**Cost** A narrowed client also repeats its waiting calls that are still allowed. A waiting session may still be signed and
recorded; only its answer is withheld.

**Tests** `waiting_call_gets_no_signature_after_its_client_is_restricted` in nestsig-api.
