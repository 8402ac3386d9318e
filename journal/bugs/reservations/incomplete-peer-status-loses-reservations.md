# Incomplete peer statuses counted as evidence of a loss

**Found by** a model tester (core), as two leads from the code.

**Symptom** In the simulator, a coordinator without the address of a new replica recorded its live reservation as `lost`: when the status of the one
peer with that address had not arrived, and when 640 other replicas filled that status.

**Cause** A tag's absence from whatever had been received counted as its absence from every peer.

**Fix** The statuses count only after their number has been constant for 500 ms, which covers a start and a long pause. A truncated list says so, and
has a checksum of all its tags. It counts only at a coordinator with the same checksum. [Expired statuses](store-outage-loses-reservations.md) are a related case.

**Cost** A loss that needs the peers' statuses is `unknown` for 500 ms after a coordinator joins or leaves. With over about 640 top-level replicas, it
is `unknown` while the coordinators differ on any replica.

**Tests** `status_of_one_peer_is_no_evidence_while_that_of_another_is_due`, `truncated_peer_status_is_no_evidence_of_a_loss` and
`restart_without_a_successor_is_a_loss_once_the_coordinators_agree`.
