# Restarted witnesses forget the freeze of a stopped signer

**Found by** a model, while fixing [the other orders of these events](bug-snapshot-before-crash-lifts-freeze.md) (area access).

**Scripts** `witnesses_forget_freeze_of_stopped_signer`.

**Symptom** After a snapshot of its machine, a signer is frozen and stopped. All of its witnesses restart. The machine is restored with its disk, process
IDs and clocks, and signs.

**Cause** A witness stores nothing, so the freeze was only in state that has been discarded.

**Fix** Open, and impossible while witnesses store nothing. Take two executions from the same snapshot. In the first, the signer is cut off, and its
witnesses restart. In the second, it is frozen and stopped, they restart, and it is restored. Afterwards the signer's memory, disk and clocks and the witnesses'
memory are equal in both. The first must sign, since a restart of the witnesses is an ordinary upgrade, and the second must not. Parents could
remember a freeze, but they restart too, and a freeze must hold against a compromised one.

Durable registers would close it. They give the witness a writable directory and a disk that can be old or full, and were not built.

**Tests** The scenario, which is expected to fail.
