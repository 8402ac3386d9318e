# A frozen signer released its kept reply

**Found by** a model tester (access).

**Scripts** `frozen_signer_releases_kept_reply`.

**Symptom** A coordinator was killed during an attempt with a reserved nonce, and every signer was then frozen. The client's repeat returned the signature,
and the signers logged nothing.

**Cause** The part that signers and groups share answered from the [kept replies](../reservations/killed-coordinator-loses-sent-attempts.md) by itself, and knows only the enrollments.

**Fix** It passes the takeover's check and the repeated signing request to the node. A signer applies its current enrollments, freeze, `trees` and `channels` to
both, and logs a refusal. The reply stays, and the coordinator [records no failure](../reservations/silence-at-takeover-loses-reservation.md) for a takeover's check, so a repeat
signs after the signer resumes. A withdrawn enrollment also refuses that check now, where it reported a loss.

The approver and the rate limit are not asked again, since they have decided this request once.

A group still repeats its kept sum while a signer below it is frozen. That signer's part had left it before the freeze, like one in a signature that the
coordinator has recorded. Forwarding the check was rejected: every takeover would then depend on leaves that have nothing left to contribute.

**Cost** A freeze between a takeover's check and its attempt fails the session, as it does for a first attempt.

**Tests** The scenario, `kept_reply_is_withheld_while_a_rule_forbids_its_request` and `verdict_of_a_takeover_check_leaves_the_session_to_a_later_repeat`.
