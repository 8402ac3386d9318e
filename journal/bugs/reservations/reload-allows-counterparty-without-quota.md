# A reload allows counterparties without a quota

**Found by** a model that replaced a signer as a custodian would (area reservations).

**Symptom** A signer that gains `--allow-counterparty` by SIGHUP answers every reservation with `quota_exceeded` until it restarts.

**Cause** The default of `nonces.reserved` depends on the enrollments, and its memory was locked only at the start. The reload merely logged a warning.

**Fix** The reload locks a second slab. If `RLIMIT_MEMLOCK` forbids that, it fails with that cause. Always locking the quota was rejected: it takes 4.9 MiB from every
signer that never reserves.

**Tests** `test_reload_allows_counterparty_without_quota.py`.
