# A snapshot from before a crash lifts a freeze

**Found by** a model, while fixing [the case without a crash](memory-snapshot-lifts-freeze.md) (area access).

**Scripts** `snapshot_before_crash_lifts_freeze`, `machine_snapshot_before_witness_restart_lifts_freeze`, `snapshot_restores_removed_authority`.

**Symptom** After a snapshot of its memory and disk, a signer is killed, restarted and frozen. Resumed from the snapshot, it signs again, although its
witness has kept running. A restored machine also did so if its witnesses had restarted before the freeze, and trusted a CA again whose
removal had loaded without SIGHUP.

**Cause** The settings were recorded in a chain whose token the witness drew for one process. Any later process, and the same one after the
witness's restart, used a token that the copy lacked. The CA file was hashed only in a reload.

**Fix** A witness keeps one register per replica, whose token the signer derives from its machine ID, host name, MAC addresses, `listen` address and
configuration path. A process stores the digest of its settings there with a version, by compare-and-swap. One that finds other settings with a later version
freezes itself. The digest covers the CAs in use. The requests have the existing format, so an old witness answers that it has no such token.

Rejected:

- A token on disk. Replicas that were made by copying a directory would share it, and freeze each other.
- The installation ID that parents use, which changes at a reboot.
- IP addresses in the token. The systemd units forbid the socket that lists them.
- One register per signer name. It cannot tell a missed change from replicas whose files differ.
- A value without a version, which was built first. A signer whose witness's address leads to two processes in turn would take its own earlier
  settings for a change.

The first version of the scenario crashed the signer right after `freeze`. It had to wait for the witnesses' record until
[the command did so itself](witnesses-forget-freeze-of-stopped-signer.md).

**What remains** [A freeze that no witness has recorded for this replica](unrecorded-freeze-is-lifted.md).

**Cost** The protection needs upgraded witnesses. Two running replicas that [agree in the whole identity](replicas-with-equal-names-freeze-each-other.md) freeze each other if their files differ.

**Tests** The scenarios. In `rollback`: `restored_signer_learns_of_a_change_*`, `two_witness_processes_behind_one_address_freeze_no_signer` and
`stopping_process_and_its_successor_do_not_freeze_each_other`.
