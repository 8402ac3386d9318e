# An erasure that answered `not_found` erased a later signature

**Found by** a model tester, area clients.

**Scripts** `answered_erasure_erases_later_session`.

**Symptom** A coordinator was paused with an erasure in its socket. The client repeated the call elsewhere and reported
`not_found`. The ID was then signed, and the first coordinator resumed and erased it.

**Cause** The dispatcher took every error but a rejection as final. That is right only if a record decides all copies of the call.

**Fix** `is_final_error` matches every code. Four errors describe only their own copy: `not_found` of an erasure, of a release
(which an older coordinator does not record) and of a session's `nonce_id`, and `failed` of a reservation. Like a rejection, each now
waits for the other copies, and becomes `outcome_unknown` if one may still run.

The late copy can still take effect after `outcome_unknown`, as after any timeout. Three ways to void it were considered, and none built:

- A tombstone for the erasure of an unknown ID would make that ID unusable, which changes a released call.
- A deadline in the call needs a clock that client and coordinator share.
- A read before each erasure needs the permission `get-session`, and adds a fifth call to every channel update.

**Cost** While a coordinator that holds a copy is silent, these errors take the call's whole timeout. After its connection has
closed, they are `outcome_unknown` once, and a repeat gets the error.

**Tests** The scenario, `unrecorded_error_is_final_only_after_every_copy_has_answered` and
`recorded_error_and_result_of_a_read_wait_for_no_other_copy`.
