# A witness's rollback, or restarts during a freeze, lose the table of bindings

**Found by** a model that [reviewed the table](../../replicas-and-approver-review.md).

## A common witness

**Symptom** One rollback of a witness that two replicas had used lost 20 of 20 reservations. `deploy/ceremony.toml` gave all three replicas the same second witness.

**Cause** A conflict at any of its witnesses makes a replica drop its table, because that may be the only evidence of a restore together with its first witness. Two replicas that drop it at once cannot join again.

**Fix** Replicas have no common witness. The manifest, `config check` and `dev up` compare whole lists, and each signer refuses a sibling's first witness. Keeping the table after a conflict at a second witness was rejected,
since it gives up that evidence. So was one witness per replica, with which a paused witness takes its replica out of ordinary sessions too.
A common *second* witness in files that are written by hand and never pass `config check` together is not detected.

**Tests** `test_witness_rollback_loses_table`, and the refusals in `replication_errors_name_their_cause`, `test_restored_replica_takes_wrong_index` and `added_replica_and_restored_signer_follow_the_manifest`.

## Two restarts during a freeze

**Symptom** A frozen signer lost 10 of 10 reservations after two of its replicas had restarted, however far apart. This is **open**.

**Cause** A replica joins only by frames that witnesses have acknowledged, and the witnesses of a frozen signer acknowledge nothing. After the second restart, the one remaining table may lack bindings that only the other two had confirmed.

| Option | Why not |
|---|---|
| Join from the one remaining replica | It may lack a binding, so a nonce could sign twice. |
| Send a transfer without the witness | A rolled-back sender would pass on an old table, with the same result. |
| Let a frozen witness acknowledge extensions that are marked as free of signatures | It sees only a digest, so the freeze would again depend on the signer. A head also covers every earlier batch, and a peer's frame releases a signature whose binding was acknowledged before. |

Each option lets a frozen signer sign, or reuses a nonce. The loss costs a reconnection of each channel, so it is kept. `successive_restarts_during_a_freeze_lose_no_reservation` in the simulator is the expected failure.
