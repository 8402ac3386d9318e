# A read-only coordinator answers between two collections

**Found by** a model, while fixing [the single collection](read-only-coordinator-has-old-bookmarks.md) (area records).

**Scripts** `read_only_coordinator_answers_between_collections`.

**Symptom** PostgreSQL is full, one coordinator has restarted since, and the operator moves its peer to a copy with space. Until its next collection of bookmarks ends,
about one second later, the first coordinator answers `not_found` for sessions that the peer has signed. It signs nothing, since it cannot write.

**Cause** A writable coordinator's answer waits for a child's reply to a new bookmark, which follows any forwarded bookmark of a peer. A read-only one has no position to send, so
its lookups involve no child.

**Fix** With [store witnesses](../../store-chain-postgres.md), every lookup asks a quorum. Before them, the options below were worked out, and none was built.

| Option | Obstacle |
|---|---|
| Each lookup waits for a collection that starts after its read | It takes a TLS handshake with every replica, and a second if one is silent, on the path that closes channels. |
| Each link subscribes to forwarded bookmarks when it opens | That shortens the interval to the link's delay, but does not close it: the peer's answer does not wait for this coordinator. |
| Each lookup takes a round trip on a subscribed link | That closes it, but needs a new message in the signer interface, which devices and release 8f30687 lack. |

**Cost** A round trip to the witnesses for each lookup.

**Tests** The scenario. Its proxy holds new connections, and leaves the open links working.
