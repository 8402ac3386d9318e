# A handshake counts as silence

**Found by** a model, while fixing `redial_backoff_blames_recovered_node` (area blame).

**Scripts** `handshake_counts_as_silence`.

**Symptom** A link with a round trip of 300 ms is reset. A session with a timeout of 1 s is recorded as `failed`, with `timeout`
for the healthy signer.

**Cause** The round trips that open a link count as the child's silence, and together exceed `heartbeat_timeout_ms`.

**Fix** The TCP connection and the TLS handshake each restart the count of missed ticks, once between two frames.

| Rejected | Why |
|---|---|
| Every successful step restarts the count | A paused process accepts connections, and one that rejects its parent completes handshakes. Neither would be recorded. |
| A limit that grows with the measured round trip | An idle link has no measurement, and it does not help a child that was already silent when it returned. |

The coordinator had the same mistake. A probe that expired just after a child's return, before any answer could arrive, gave a verdict that
stood until the child signed. Now a dial's progress fails the waiting rounds at once, and a later round that finds the same node not silent ends
the outage. An ended outage counts only if it was confirmed more than `heartbeat_timeout_ms` into the call, and none counts for a call that
is shorter than the child's latency.

Two first versions failed `silent_leaf_at_depth_8_is_named_within_the_minimum_timeout`. One added a whole tick to every latency. The other let any
successful probe end an outage, although the groups above a paused leaf still supply pooled nonces.

**Cost** A child that accepts connections and never sends a hello is silent up to two round trips later. A call that is shorter than a dead
child's latency answers `late`. A call that ends within a round trip and 50 ms of a child's return can still be recorded, since nothing has shown that return.

**Tests** The scenario, `silence.rs` in the simulator, and `each_step_of_a_dial_restarts_the_silence_once` and
`connection_to_a_paused_replica_does_not_end_its_silence` for the group.
