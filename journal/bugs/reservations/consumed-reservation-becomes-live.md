# A consumed reservation became live again

**Found by** a model tester.

**Scripts** consumed_reservation_becomes_live, consumed_reservation_becomes_released

**Symptom** After a crash between a claim and its record, a query answered `consumed`. The repeat failed, and the nonce then signed in another session, or was released.

**Cause** A query reported a claim without a session's record as `consumed`, although a recorded failure voids it. The simulator's checker allowed that.

**Fix** The holders decide until the session has a record. If they have lost a part, the query ends the reservation as a release does, and only then answers `consumed`. The checker now rejects `consumed` for a claim that can still become void.

**Rejected** Answering `unknown`, which would last forever if nobody repeats the session. Never failing a session that has a claim, which leaves it without an outcome during a freeze.

**Cost** A query during the one store write between a claim and its record answers `live`.

**Tests** The scenarios, and `claim_without_a_session_record_is_consumed_only_once_it_cannot_become_void`.
