# A changed approver lost reserved nonces

**Found by** a model tester (the fixes to reloads, audit logs and the runbook).

**Scripts** `changed_approver_loses_reserved_nonces`.

**Symptom** A valid reload with another approver's address ended sessions with `nonce_lost`.

**Cause** A finished signature without the new approver's decision was refused. Only requests that still had a nonce could wait
for an approver.

**Fix** A waiting request holds a nonce or a signature. One function applies the policy to a signature after the witness, a reload
and the audit write, and asks the new approver if needed. Sending it on the old decision was rejected, because a new approver is
often a restriction.

**Cost** One more approver call for each such request. The call is bound to the nonce's incarnation, so the request still fails if
that has ended too.

**Tests** `policy::new_approver_decides_a_finished_signature`, which replaces the case that expected `unavailable`, and the
scenario.
