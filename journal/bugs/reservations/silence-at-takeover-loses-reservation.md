# A holder that was silent during a takeover's check lost the reservation

**Found by** a model tester (reservations).

**Scripts** `silence_at_takeover_loses_reservation`.

**Symptom** A coordinator was killed after its claim, and a top-level child was paused for 2 s while the repeat took over. The session was `failed` with
`a:timeout` and the reservation `consumed`, although every signer had signed. Neither fault alone lost anything.

**Cause** A takeover treated its check's verdict as a first run does, and recorded the failure. A first run has claimed nothing then, so its reservation stays.
After a claim, that record cancels the remaining parts and the [kept replies](killed-coordinator-loses-sent-attempts.md).

**Fix** Once the nonce is claimed, only an attempt or a loss ends the session. A check's verdict answers `outcome_unknown` with its culprit, and a repeat checks again.

Rejected:

- Retrying the check for the attempt's timeout. A longer pause would still lose the reservation.
- Keeping refusals final. A [freeze](../access/frozen-signer-releases-kept-reply.md) would destroy the kept replies, and a group with its own auditor hides whether a verdict is a refusal.

**Cost** A takeover that a holder refuses for good gets a final answer only [after a release](refused-takeover-has-no-outcome.md). Its unused parts count against their holders' quotas until then,
as do the parts of a claim whose client never repeats the session.

**Tests** The scenario, and `verdict_of_a_takeover_check_leaves_the_session_to_a_later_repeat`.
