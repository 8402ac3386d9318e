# Python accepted the reply of another call

**Found by** a model tester, area clients.

**Scripts** `python_accepts_reply_of_other_type`.

**Symptom** Despite pins, a dishonest coordinator made `get_funding_key` return another tree's key, and `sign` succeed with
an empty signature.

**Cause** Only Rust's typed methods compared a reply's type with the call. Verification accepted a nonce status for any
request, and Python uses the untyped methods.

**Fix** The driver checks each reply's type and field lengths against its request (`reply_format.rs`), before verification
and also without pins. A mismatch is `outcome_unknown`, so the call goes to another coordinator, as does a reply without a
body. Strict parsers in Python were rejected: they would be a second copy, and could not fail over. Python's `NonceStatus`
now has the `tree` and `channel` for which its key was verified. A client with `verifies_replies` off skips the check, so
that `bench` still counts a malformed signature as invalid.

**Cost** One match per reply.

**Tests** The scenario, and `each_call_accepts_only_its_own_complete_reply`, which gives each of the 11 calls every form of
reply, complete and empty.
