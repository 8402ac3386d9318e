# A repeat accepts a wrong counterparty partial signature

**Found by** a model tester, area clients.

**Symptom** A session whose first call had the counterparty's valid part is repeated with a wrong one. It answers the recorded signature,
which is valid, instead of `invalid_request`. `sign_splice_input` thus raises no `InvalidSignature`. A session that a second call has
completed rejects the same repeat.

**Cause** The request's digest omits the part, and `for_repeat` in `session/lookup.rs` checks it only against an incomplete record.

**Fix** **Open.** For a complete record, require that the two partial signatures combine to the recorded signature.

**Tests** The scenario `repeat_accepts_invalid_counterparty_part` is expected to fail.
