# A coordinator exited while its standby had yet to reconnect

**Found by** a model tester (PostgreSQL and upgrades).

**Scripts** `reconnecting_standby_blocks_start`.

**Symptom** A coordinator that started within 5 s after a restart of the primary exited, and advised `failover_is_fenced = true`. 8f30687 does so too.

**Cause** A standby that does not stream has no name to compare with `synchronous_standby_names`. That temporary state was reported as an unsafe setting.

**Fix** It has an error of its own, with advice that keeps the protection. A coordinator retries for 15 s.

**Cost** A start beside a standby that never streams fails 15 s later.

**Tests** The scenario.
