# A memory snapshot lifts a freeze

**Found by** a model, which reproduced an earlier suspicion while the related bugs were fixed (area access).

**Scripts** `memory_snapshot_lifts_freeze`.

**Symptom** A frozen signer is resumed from an earlier memory snapshot. It signs again, although its file `frozen` exists.

**Cause** The signer reads that file and its policy only at start-up and on a reload.

**Fix** Open. No fix was attempted. The manual asks for SIGHUP before the replica is reconnected. The scenario does not cover the
TLS record nonces that such a signer repeats.

**Tests** `tests/scenarios/access/test_memory_snapshot_lifts_freeze.py` is expected to fail.
