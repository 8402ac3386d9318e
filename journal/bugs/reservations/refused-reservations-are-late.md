# Refused reservations answered `outcome_unknown`

**Found by** a model tester (operator), as two leads, and again by CI after the first fix.

**Scripts** `test_refused_reservations_are_late.py`.

**Symptom** Of 300 reservations at a full quota, 153 named a healthy signer as `late`, and 104 did once after the first fix. With a signer's only replica
cordoned, a reservation answered `outcome_unknown`, where the manual says that it fails with `refused`.

**Cause** Three.

- A node sealed at most 200 refusals for a full quota per second, and left the other requests unanswered. Those filled the coordinator's window.
- A round ends at its first refusal, which counted as a delivery only for that child. The window of a child whose refusals arrived second kept its
  minimum size, and the calls behind it expired without a round. The simulator shows this for 438 of 600 calls, with children at 100 and 150 ms.
- A cordon's refusal is retryable, so that another replica is tried, and a reservation took every retryable fault but a full quota for lateness.

**Fix** A node answers every refusal, and a prompt one counts as a delivery for each child of its round. A failure whose attempt the parent has cancelled gets a blank
report, so the coordinator's window also bounds the queue of the slower child. A cordon's refusal fails the call like a full quota. Neither is recorded, so the ID can be repeated.

The first fix let a late reservation share another's refusal. It needed the attempt ID of a round, so it missed the calls that never got one, which is
the likely order of events in CI. It is removed. It had rejected answering every request, since one client can then keep a signer's cores busy with sealing, but
requests that a policy refuses always could. Also rejected: an unsealed report for a full quota, which loses the path and which older parents misread, and one sealed report for many requests, since each is bound to its attempt ID.

A node still leaves a request unanswered after its deadline, or while 8,192 awaited reports are queued, which is about a second of sealing. It is late in both cases.

**Cost** A refused reservation costs each node up to two sealed reports, in at most four jobs of about 1 ms at a time. Signers of `8f30687` still omit refusals, and are named as `late` until they are upgraded.

**Tests** The two scenarios in that file, the simulator's `refusals`, and `every_refused_reservation_is_answered_and_sealed_unless_it_was_cancelled`.
