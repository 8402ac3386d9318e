# An approver's graceful reconnection lost reserved nonces

**Found by** a model tester (clients).

**Scripts** `approver_connection_rotation_loses_reserved_nonces`.

**Symptom** With gRPC's `max_connection_age`, sessions were recorded as `nonce_lost` although the approver failed nothing.

**Cause** A call that raced with GOAWAY counted as a failure of the approver.

**Fix** A call that HTTP/2 shows to be unprocessed is sent again within its timeout. Retrying every error would add load to a
failing approver, and exceed its three calls.

**Cost** None.

**Tests** The scenario.
