# The dialer's backoff counted as the child's silence

**Found by** a model tester, in the area of client histories.

**Scripts** `redial_backoff_blames_recovered_node`.

**Symptom** Sessions that began up to 1 s after a proxy had stopped resetting connections were recorded as timeouts.

**Cause** Only a refused connection had the short backoff of 50 ms. Every tick of a longer one was a missed heartbeat.

**Fix** Every prompt failure of the transport has the short backoff, also on links to witnesses. After a failed handshake or a
short-lived link, the fan-out cuts the backoff to 50 ms with `Action::Redial` while a round needs the link. A short backoff for
all failures was rejected: an idle process with thousands of rejected links would spend its time on handshakes. A dial whose
packets are dropped still waits for TCP's retransmission, which was not tested.

**Cost** Up to 20 handshakes per second with a peer that rejects them, while sessions wait for it.

**Tests** `dialer_keeps_a_short_backoff_after_a_reset_and_while_the_link_is_needed` in the runtime, and
`link_without_a_hello_is_dialed_again_and_at_once_for_a_request` for the group.
