# TCP's backoff on an open link counted as silence

**Found by** a model, while fixing `syn_retransmission_counts_as_silence` (area blame).

**Scripts** `tcp_backoff_counts_as_silence`.

**Symptom** Packets were dropped for 1.3 s, which a link survives. A session with a timeout of 300 ms that started afterwards was recorded as `failed`,
with `timeout` for the reachable signer.

**Cause** TCP doubles its retransmission timeout, so the heartbeat arrived up to as long after the partition as that had lasted.

**Fix** A replica that has missed heartbeats for half of its timeout on an open link gets a second link, in `fanout/diagnostic_links.rs`. If it answers
a hello there, its silence does not count for 4 s, by when keepalives have closed a dead link.

| Rejected | Why |
|---|---|
| Closing the silent link | Its requests with reserved nonces would lose them. |
| Only a TCP connection, or a handshake | A paused process accepts the first, and one with blocked workers may complete the second. |
| Reading the backoff from `TCP_INFO` | It shows one direction, and not whether the partition has ended. |

**Cost** One more connection per stall of over 250 ms. While one connection is dead and others work, calls answer `late` instead of failing.

**Tests** The scenario, and `silence::child_that_answers_on_another_link_is_not_recorded` in the simulator.
