# Sessions that waited in their checks are rejected when the stall ends

**Found by** a model, by reading, and reproduced by a model tester (core).

**Scripts** The tester's scenario is not kept: on busy cores it also passed without the fix.

**Symptom** A signer cannot reach the witness of 600 reserved nonces for 11 s, while ordinary sessions continue. When it returns, about 245 sessions answer
`overloaded` at once, with 9 s left.

**Cause** A call's wait for a window counted from its arrival. A session with a reserved nonce joins the queue only after its check, so the stall counted as
time behind a stage that was delivering.

**Fix** Its wait counts from the end of its check.

**Cost** A session that leaves its check in the second half of its time is rejected only in a flow that already rejects calls. Otherwise it waits until its deadline.

**Tests** `sessions_that_waited_in_their_checks_are_not_rejected`, in which 561 of 600 sessions were rejected.
