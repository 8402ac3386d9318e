# `freeze` succeeded while a replica kept signing

**Found by** a model tester (operator's tools).

**Scripts** `freeze_ignores_invalid_descriptor`, `freeze_trusts_shared_marker`.

**Symptom** With an invalid descriptor and an address argument, or two replicas in one directory, the status was 0 and a replica
was not frozen.

**Cause** The descriptor's error was discarded, and any write of the file `frozen` counted as the named replica's confirmation.

**Fix** The command freezes every address that parses, and fails if an existing descriptor is invalid. It always asks the named
replica at its `listen` address, concurrently with the others. Rejected: putting that address into the file, which released
signers do not do.

**Cost** The command must reach `listen`, as `cordon` must. In a container, run it inside.

**Tests** `signer_controls::freeze_stops_the_known_replicas_and_fails_if_the_descriptor_is_invalid`,
`signer_controls::freeze_covers_the_named_replica_although_another_one_writes_its_file`.
