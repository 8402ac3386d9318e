# A released nonce signed after retention had deleted its release

**Found by** a model tester (core).

**Scripts** `released_nonce_signs_after_expiry`.

**Symptom** A session waited for its signers on one coordinator, while the client released its nonce on another and got `released`. The
session then returned a complete signature. If the cancellation arrived first, it recorded `nonce_lost` against a healthy signer.

**Cause** The reservation was older than the horizon, so a sweep deleted it together with its release. The session had read the reservation only at
its start, and a consumption can be inserted at any age. Queries and releases guarded against this race, but only for a release or a loss:
they could answer `consumed` from such a session's claim.

**Fix** The store queue withholds every consumption that was read or inserted until a later read has found its reservation. Otherwise the call answers
`not_found`. No task has a check of its own any more. A session first reads its own record again, because the reservation is also deleted once
another run has recorded that session; the first version of the fix lacked that read. The read cannot share the insertion's round trip, since it must
follow it. All other insertions are safe: the horizon refuses their keys before any record that they rely on is deleted.

**Cost** One more linearizable read, batched with others, for each session with a reserved nonce and each query of a consumed one.

The release itself could then [answer `not_found`](release-of-old-reservation-answers-not-found.md).

**Tests** The scenario, and `consumption_counts_only_while_its_reservation_exists`.
