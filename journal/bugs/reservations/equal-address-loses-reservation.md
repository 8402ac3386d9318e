# If one address reaches different replicas, a coordinator's outage loses its reservations

**Found by** a model tester.

**Symptom** Each site's coordinator reaches only the local replica of a signer, under the same host name. One coordinator reserves a nonce, and is then down for over 10 s. A query in another site answers `lost`, and the
session `nonce_lost`, although no signer has restarted. Release ceed05a4 answers `unknown`, and signs once the coordinator is back.

**Cause** `IssuerHint::matches_replica` (`fanout/issuer_hint.rs`) takes an equal address as evidence that the process there has succeeded the issuer. Once the stopped coordinator's status has expired, that suffices
for `is_issuer_unknown_to_peers` (`fanout/peer_tags.rs`).

**Fix** **Open.** Match only the installation, or require in the manual that an address reaches the same replica from every coordinator.

**Tests** The scenario equal_address_loses_reservation is expected to fail.
