# Refused reservations answered `outcome_unknown`

**Found by** a model tester (operator), as two leads.

**Scripts** `test_refused_reservations_are_late.py`.

**Symptom** Of 300 reservations at a full quota, 153 named a healthy signer as `late`. With a signer's only replica cordoned, a reservation answered
`outcome_unknown`, where the manual says that it fails with `refused`.

**Cause** A node seals at most 200 refusals for a full quota per second, and leaves the other requests unanswered. A cordon's refusal is retryable, so that
another replica is tried, and a reservation took every retryable fault but a full quota for lateness.

**Fix** A reservation that is late at a subtree shares the refusal that this subtree gave the same client for the same tree during the call, or in the second
before it. A cordon's refusal fails the call like a full quota. Neither is recorded, so the ID can be repeated.
Rejected: answering every request, which lets one client occupy a signer's cores with sealing.

**Cost** Such calls still last until their timeout. A client whose refusals are all displaced by another's still gets `late`.

**Tests** The two scenarios in that file.
