# Replicas with equal names freeze each other

**Found by** a model, as a lead from reading (area access).

**Scripts** `replicas_with_equal_names_freeze_each_other`.

**Symptom** Two replicas share their witnesses, and have one host name, MAC address, `listen` address and configuration path, as containers on two hosts can.
After one reloads or stops, the other freezes itself at its next reconnection.

**Cause** They used one register, so each took the other for its successor.

**Fix** The identity includes the creation time of the configuration's directory, which no copy of files preserves. A random ID in a file was rejected, since `cp` copies it.

Replicas that also have block-level copies of one disk still share a register. Nothing tells them from a restored snapshot, and they stop instead of signing.
On a file system without creation times, the identity is as before.

**Cost** A replica whose directory is created again [gets another register](unrecorded-freeze-is-lifted.md).

**Tests** The scenario.
