# `nonce watch` printed only the first batch of losses

**Found by** a model tester, area clients.

**Scripts** `nonce_watch_omits_lost_reservations`.

**Symptom** Of 3,000 lost reservations it printed 2,048, and exited with 0.

**Cause** It called `wait_for_losses` once, which returns after one batch.

**Fix** After the first loss it runs `run_final_scan`, which queries each remaining ID, if need be on every coordinator. It
prints the lost ones, and warns about those whose state stays unknown. Waiting for those was rejected, since a signer may be
down for hours.

**Cost** One more scan before the command exits.

**Tests** The scenario.
