# A killed coordinator lost the attempts that it had sent

**Found by** a model, as a [contradiction in the manual](../../document-contradictions.md).

**Scripts** `killed_coordinator_loses_sent_attempts`.

**Symptom** A coordinator was killed, or its shutdown ended, while attempts with reserved nonces were in the tree. Every repeat answered `nonce_lost` with
the reason `interrupted`, although no holder had restarted.

**Cause** The partial signatures existed only in replies on the dead coordinator's links.

**Fix** Signers and groups keep the reply under a reserved nonce until its ID is cancelled, which follows the session's record. A coordinator that takes over
marks its check. A holder answers that with live if the request is the same, and the identical signing request then gets the same 32 bytes, or waits for the first one. An attempt's context depends only on the
reservation and the request, so the successor builds the same one. Promise 2 is untouched: the secret nonce is gone, and nothing is computed again.
The code is in the part that signers and groups share, so promise 5 holds too.

Rejected:

- A longer shutdown does nothing for SIGKILL, and would exceed the usual 10 s of a container's stop.
- Answering every identical signing request. The interface tells devices to refuse one, and tests of that rule should keep passing on nestsig's signers.
- Answering every check of the same request with live, as the first version did. A repeat beside a running attempt then waited for all children and for a slot before it found the claim.

Not covered: a top-level child of 8f30687, or a device that keeps no replies. A link that closes below a running parent still fails that attempt.

**Cost** Two hashes and a map entry for each request with a reserved nonce, at every node. A parent that never cancels makes a node keep up to 65,536 entries, about
12 MiB (calculated).

**Tests** The scenario, `repeat_signs_after_a_crash_of_the_coordinator_at_any_step`, `repeat_signs_after_a_shutdown_during_a_stalled_attempt`,
`used_nonce_repeats_its_reply_only_for_the_same_checked_request_until_its_cancellation` and `repeat_of_a_request_in_progress_shares_its_outcome`.
