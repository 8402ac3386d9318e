# A force close depended on the coordinators

**Found by** a model tester.

**Symptom** `get_commitment_signature` took 40 s behind queued calls. With an expired client certificate, neither the service nor a Python client started.

**Cause** It took the channel's lock, and a client checked its certificate's validity period at its creation.

**Fix** The signatures of the stored records are kept outside that lock. The service and the Python client start with an expired certificate, warn, and fail
only their calls to coordinators.

**Rejected** An offline command would not help a node that is built on the library.

**Cost** About 150 bytes per channel.

**Tests** `test_force_close_waits_for_unreachable_coordinator`, `test_expired_certificate_blocks_force_close`
