# A refusal sent reservations to an isolated replica

**Found by** a model tester.

**Scripts** refusal_sends_reservations_to_isolated_replica, isolated_replica_gets_reservations, fourth_replica_fails_reservations_of_healthy_tree

**Symptom** After any refusal, a parent asked the one replica that was cut off from its peers. Its restart lost those reservations, and none was `at_risk`. A fourth replica without a quota failed reservations of a healthy tree.

**Cause** A recent refusal, timeout or missed heartbeat ranked above sharing, so refusals rotated the choice over all replicas. The isolated replica assumes that it is asked only as a last resort, and reported a risk only if it could share itself.

**Fix** A replica that can share comes first, unless it is cordoned, quarantined or silent. Retries and the detection of stalls consider only such siblings. The parent reports a live answer of any other replica as a risk while one exists.

**Rejected** Refusals by tree and client. They need state for each flow, and one tree can still be refused by both sharing replicas.

**Cost** If all sharing replicas refuse, as without their approvers, the reservation fails although an isolated replica would issue it. If they all stall, it waits until they are silent.

**Tests** The scenarios, and `isolated_replica_gets_no_reservation_and_its_own_are_at_risk` in the simulator.
