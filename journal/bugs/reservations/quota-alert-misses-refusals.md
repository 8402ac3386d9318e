# Reservations failed before the quota alert fired

**Found by** a model tester (operator).

**Scripts** `quota_alert_misses_refusals`.

**Symptom** With two trees and two clients, a signer refused a client at 88% of its quota. `NestsigReservationQuotaFilling` needed over 90%.

**Cause** The rule compared with the whole quota. A signer withholds up to 1/8 for other parents and trees, and a client leaves 1/16 of the rest.

**Fix** The threshold is 80%, below the least total at which any client is refused: 7/8 * 15/16 = 82%. 75% would fire in the normal state of 120,000 channels.

**Cost** The alert comes 16,000 reservations earlier at the default quota.

**Tests** The scenario, and `deploy/monitoring/alerts.test.yml`.
