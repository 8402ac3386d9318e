# A link without a hello stayed open

**Found by** a model tester, in the area of links.

**Scripts** `link_without_hello_is_not_dialed_again`.

**Symptom** A device that answered pings and sent no hello was never dialed again.

**Cause** Only the transport's keepalive could close a link.

**Fix** The fan-out resets a link that has missed its hello or its heartbeats for 20 heartbeat timeouts. A link with a signing
request is kept, because a device that blocks while it asks its owner would lose a reserved nonce.

**Cost** Recovery takes 10 s by default.

**Tests** `link_without_a_hello_is_dialed_again_and_at_once_for_a_request` for the group.
