# A denial with a long reason was retried

**Found by** a model tester (reloads).

**Scripts** `long_denial_reason_is_retried`.

**Symptom** The denial counted as `unavailable`.

**Cause** Responses had an undocumented limit of 4,096 bytes.

**Fix** The limit is 1 MiB and documented, and the signer logs only the start of a reason.

**Cost** An approver can make the signer buffer more per call.

**Tests** The scenario.
