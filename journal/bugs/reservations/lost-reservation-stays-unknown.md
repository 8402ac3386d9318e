# A lost reservation stayed unknown

**Found by** a model tester (nonces).

**Scripts** lost_reservation_stays_unknown

**Symptom** After its issuer had restarted, a reservation was `unknown` while a sibling was down.

**Cause** The parent forgot the issuer's tag, so the sibling might have been the issuer.

**Fix** The process that has replaced the issuer at its address answers for it. See [how a holder is
found](added-replica-loses-reservations.md).

**Cost** Up to 16 tags per address. A coordinator that never met the issuer still answers `unknown` while the sibling is down.

**Tests** `restart_of_the_issuer_is_a_loss_while_its_sibling_is_down`.
