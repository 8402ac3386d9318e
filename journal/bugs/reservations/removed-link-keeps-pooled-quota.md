# A removed link keeps a signer's pooled quota

**Found by** a model tester (links and overload).

**Scripts** `removed_link_keeps_pooled_quota`.

**Symptom** A reload changes an address while an attempt with a reserved nonce waits below it. If a signer's `nonces.pooled` is very small, ordinary sessions name
it as `late` until that attempt ends, for up to 60 s. It showed with quotas of 8 and 24, and not with 64. The default is 65,536.
A regression of [keeping that link open](changed-address-loses-sent-attempts.md).

**Cause** The removed link sends nothing, so it releases neither the nonces that ancestors hold nor those that still arrive.

**Fix** A signing request with a reserved nonce is repeatable, so the old link closes at once and the attempt is repeated on the new one. The link stays open only
for a child without binding, and its pooled nonces are then withdrawn.

**Tests** The scenario, which has no child without binding.
