# The release of an old reservation answered `not_found`

**Found by** a model, in a run of a scenario.

**Scripts** `released_nonce_signs_after_expiry`.

**Symptom** With retention, the release of a reservation that was older than the horizon sometimes answered `not_found`, although it took effect.

**Cause** A call [trusts a consumption](released-nonce-signs-after-expiry.md) only if a later read finds its reservation. The release made both records expire at once, and a sweep could delete them before that read.

**Fix** A release states its time, in bytes that only repeated the reservation's attempt ID. Retention keeps the reservation until the horizon has passed that time too. Repeats of the release and watchers
therefore see `released` for `retention_s`.

Rejected:

- Answering `released` whenever the insertion returns the call's own record. It does so too after a session has consumed the nonce and both records were deleted.
- Reading the reservation in the insertion's batch. PostgreSQL reads existing keys only after the commit.
- Deleting only shrunk reservations. Any query shrinks one, and a crash before the shrinking would keep it forever.

**Cost** A released reservation stays up to `retention_s` longer, or more if the releasing coordinator's clock is ahead. A coordinator of 8f30687 still deletes it at once.

**Tests** `released_reservation_stays_until_the_horizon_passes_its_release`. The scenario requires `released` again, and waits until it has seen the deletion.
