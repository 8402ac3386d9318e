# A snapshot lifts a freeze that no witness has recorded for its replica

**Found by** a model, as the remainder of [durable registers](witnesses-forget-freeze-of-stopped-signer.md) (area access).

**Scripts** `unrecorded_freeze_is_lifted`, with the causes `witnesses_down`, `witness_files_lost` and `other_host_name`; `unsaved_start_time_lifts_later_process_freeze`.

**Symptom** A frozen signer's machine is restored with its memory, disk and clocks, and signs. Its witnesses were down from the freeze until its crash, or
they have restarted without their files, or its host name changed between the snapshot and the freeze.

**Cause** Nothing that survives the restore connects the freeze with this replica.

**Fix** [Witnesses now enforce a freeze](../../witness-freezes.md), and `freeze` fails without them. It was first left open, by this argument. In each case, a second execution from the same snapshot has no freeze, must sign, and leaves the copy and its witnesses in the same state:

| Case | The execution that must sign |
|---|---|
| Witnesses down | The witnesses restart, and the signer is only cut off from them. |
| Files lost | The witnesses are replaced, or restart on a read-only volume. |
| Other identity | The machine is paused, and another replica, made from a copy of its disk, is frozen alone. |

Refusing the freeze until a witness has it would let the signer go on signing, which is worse. `freeze` names the witnesses that lack it instead. Parents could remember a
freeze, but it must hold against a compromised one. One register per signer name would close the third case, and would freeze replicas whose files merely differ.

The first case includes a single witness that missed the freeze, if it answers the copy before the others do. Waiting for all would make each witness a single point of failure.

A signer that cannot write `config.started` also misses a later process's freeze if the snapshot precedes its first record. In the execution that must sign,
that value is from a predecessor whose clock was ahead, and the owner has since resumed the signer.

**Tests** The scenarios.
