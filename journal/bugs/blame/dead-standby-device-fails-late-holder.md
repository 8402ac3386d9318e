# A dead standby device fails a late holder

**Found by** a model tester (reservations). It was a regression of [asking all replicas of a device](../reservations/reordered-devices-lose-reservations.md).

**Scripts** `dead_standby_device_fails_late_holder`.

**Symptom** A signer without replica tags has a stopped standby. Its live holder misses one check's deadline, and the session is recorded as `failed`.

**Cause** The first silent replica without a reply counted as the holder.

**Fix** Silence is a verdict only if every replica that may be the holder is silent.

**Cost** None.

**Tests** The scenario.
