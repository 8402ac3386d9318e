# A second example device shared the first one's port

**Found by** a model tester of the core.

**Scripts:** `second_device_shares_port`.

**Symptom.** The Python signer started although it was already running. After a reconnection, live reservations were recorded as `lost`.

**Cause.** gRPC sets `SO_REUSEPORT` by default, so the kernel gave connections to either process.

**Fix.** The example disables it, and the interface page requires one process per address. `conformance` cannot check this, since it starts no device.

**Cost.** None.

**Tests.** The scenario.
