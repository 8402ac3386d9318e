# A follower with a blocked disk stopped retention

**Found by** a model tester, durability.

**Scripts**: `blocked_follower_stops_retention`.

**Symptom**: The horizon stood still for as long as one follower's syncs blocked.

**Cause**: A snapshot suspends expiry, and had no timeout.

**Fix**: A transfer ends after 20 s without progress, and the next one starts 20 s later.

**Cost**: Retention runs half of the time while a follower is blocked, and that follower may catch up 20 s later.

**Tests**: `blocked_receiver_of_a_snapshot_does_not_stop_expiry`.
