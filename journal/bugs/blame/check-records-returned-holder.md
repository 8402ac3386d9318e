# A check records a holder that has returned

**Found by** a model tester (reservations).

**Scripts** `check_records_returned_holder`.

**Symptom** A signer 400 ms away resumes from a pause. A session with a reserved nonce and a timeout of 150 ms starts afterwards, and is recorded as `failed`.

**Cause** [The rule](handshake-counts-as-silence.md) that a silence counts only for a call long enough to see the child's return was applied to attempts, and not to checks.

**Fix** Both use `can_detect_return`.

**Cost** Such a short call answers `outcome_unknown` for a holder that is really down.

**Tests** The scenario.
