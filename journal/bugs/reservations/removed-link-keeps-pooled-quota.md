# A removed link keeps a signer's pooled quota

**Found by** a model tester (links and overload).

**Scripts** `removed_link_keeps_pooled_quota`.

**Symptom** A reload changes an address while an attempt with a reserved nonce waits below it. If a signer's `nonces.pooled` is very small, ordinary sessions name
it as `late` until that attempt ends, for up to 60 s. It showed with quotas of 8 and 24, and not with 64. The default is 65,536.
A regression of [keeping that link open](changed-address-loses-sent-attempts.md), which stays because the old bug lost reservations.

**Cause** The removed link sends nothing, so it releases neither the nonces that ancestors hold nor those that still arrive.

**Fix** Open, and not attempted. That link could send Release, and answer each pooled nonce with one.

**Tests** The scenario is expected to fail.
