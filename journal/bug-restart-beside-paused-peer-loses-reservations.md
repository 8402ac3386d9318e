# A restart beside a paused peer loses reservations

**Found by** a model tester (reservations).

**Scripts** `restart_beside_paused_peer_loses_reservations`.

**Symptom** During a rolling change of `addresses`, the only coordinator that lists the holder pauses for 2 s. Another restarts, and its query records the live reservation as `lost`.

**Cause** A coordinator that has just started takes a peer without a status for stopped after 500 ms.

**Fix** Open, and not attempted. It remains of [waiting for the peers' statuses](bug-incomplete-peer-status-loses-reservations.md). Waiting 10 s after every start would delay each true loss as long, so the store should report how many peers to expect.

**Tests** The scenario, which is expected to fail.
