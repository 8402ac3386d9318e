# A memory snapshot lifts a freeze

**Found by** a model, which reproduced an earlier suspicion while the related bugs were fixed (area access).

**Scripts** `memory_snapshot_lifts_freeze`, `resumed_process_repeats_record_nonces`.

**Symptom** A frozen signer is resumed from an earlier memory snapshot, and signs again. The same holds for a policy, an enrollment
or a revocation. It also encrypts new records on its open links, under nonces that its original has used.

**Cause** A process trusted its memory for as long as it ran.

**Fix** Two independent rules, because neither sees every case.

- *Local evidence, for all roles.* After over 5 s of system time in which the process did not run, no TLS connection is written or
  opened until the files are reloaded (`SnapshotGuard`). A node that cannot write can release nothing, so this one gate also covers
  the policy. The system time is used because a restore can preserve the monotonic clock. In another process, or after
  [a pause of over 60 s](clock-step-loses-reserved-nonces.md), the open connections also end.
- *The witness, for a signer whose disk is old too.* The signer holds a second chain at each witness, and extends it with a hash of
  its files and freeze whenever that changes, and when it stops. A copy that finds a head which it cannot compute freezes itself.
  The witness's protocol is unchanged, so old witnesses serve it.

Rejected:

- Freezing on any conflict of the signing chain. It misses a signer that was idle between the snapshot and the freeze, and the
  protocol requires a copy with current settings to continue.
- Reloading on a conflict, which reads the old disk.
- Keeping the second chain's token on disk, to span a crash. Replicas that were made by copying a directory would share it, and
  freeze each other.
- A cipher that tolerates repeated nonces. It would be a private TLS suite, which no device or approver has.

[Registers](snapshot-before-crash-lifts-freeze.md) have since replaced the second chain.

**What remained** A machine that is restored with its kernel and clock has the same inputs as its original until a peer answers, and
standard TLS adds no randomness to a record. Its first records can therefore repeat nonces. With the disk restored too, only a peer
can know of a later change: none does for a group or coordinator, or if the witnesses have restarted. A signer that crashed between
the snapshot and the change could be covered by a durable identity of replicas, which does not exist. Connections to PostgreSQL use
another TLS stream, and are not guarded.

**Cost** A pause or a forward step of the clock of over 5 s applies files that were edited without SIGHUP.
Each socket operation reads the clock and the process ID. A signer takes two of a
witness's 256 chains per name. A copy with a current disk still freezes if the settings changed more than once.

**Tests** Both scenarios, of which the first now has a current and an old disk, and a freeze and a policy.
`rollback::restored_signer_freezes_itself_exactly_if_it_may_have_missed_a_change_of_its_settings`,
`rollback::no_fault_of_a_witness_freezes_a_signer_that_was_not_restored`, and the unit tests of `snapshot_guard`.
