# Used guarantees reduced the quota

**Found by** a model tester (claims).

**Scripts** used_guarantee_reduces_quota

**Symptom** Ten trees were all refused at 89% of the quota.

**Cause** The others' whole guarantees were subtracted from the free count, including what they already held.

**Fix** Only unused guarantees are subtracted, for trees and parents, in both quotas.

**Cost** One counter per parent.

**Tests** The scenario, and `used_guarantees_leave_the_whole_quota_available`.
