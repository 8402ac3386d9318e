# A handshake counts as silence

**Found by** a model, while fixing `redial_backoff_blames_recovered_node` (area blame).

**Scripts** `handshake_counts_as_silence`.

**Symptom** A link with a round trip of 300 ms is reset. A session with a timeout of 1 s is recorded as `failed`, with `timeout`
for the healthy signer.

**Cause** The round trips that open a link count as the child's silence, and together exceed `heartbeat_timeout_ms`.

**Fix** Open. The dialer's backoff no longer counts as silence. Excluding the handshake was not attempted.

**Tests** `tests/scenarios/blame/test_handshake_counts_as_silence.py` is expected to fail.
