# A new client's connection kept the limits of an unlisted one

**Found by** a model tester (clients).

**Scripts** `reload_keeps_limits_of_unlisted_connection`.

**Symptom** A gRPC client that had connected before it was added could have only 100 calls in progress.

**Cause** The limits are chosen once per connection.

**Fix** An HTTP/2 connection gets GOAWAY when its identity is added or removed. Its open calls continue.

**Cost** One reconnection.

**Tests** The scenario.
