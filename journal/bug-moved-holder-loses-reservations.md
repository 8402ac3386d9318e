# A moved holder loses its reservations

**Found by** a model, while fixing the related bug (area reserved nonces).

**Scripts** `moved_holder_loses_reservations`.

**Symptom** A holder moves to an unreachable address, and a replica that its parent has never reached takes the previous one. Queries
record its live reservations as `lost`, and their sessions answer `nonce_lost`.

**Cause** An unknown process at the issuer's address counts as its successor.

**Fix** Open. It remains of [the fix for exchanged addresses](bug-swapped-replicas-lose-reservations.md), which rejected waiting for
every link: that hides each restart while a standby is down.

**Tests** `tests/scenarios/reservations/test_moved_holder_loses_reservations.py` is expected to fail.
