# A revoked approver still approves

**Found by** a model tester (reservations). It was a regression of [deciding a request in its check](../reservations/slow-approval-loses-reserved-nonce.md).

**Scripts** `revoked_approver_still_approves`.

**Symptom** For 60 s after the owner has revoked the approver's key, a request that it had approved is signed.

**Cause** Stored approvals were voided only by a change of the approver's name or address.

**Fix** The signer voids them whenever its trust narrows, whether by a reload, a failed reload or changed TLS files.

**Cost** Any revocation makes the signer ask its approver again about the waiting requests.

**Regression** Once the signing request bound its nonce, a signer sent its kept reply whichever approver had allowed it. A reply now records that approver, and a later one
decides the next request for it. If the nonce's incarnation has ended by then, the reservation is lost.

**Tests** The scenario, and `kept_reply_needs_the_approval_of_a_new_approver`.
