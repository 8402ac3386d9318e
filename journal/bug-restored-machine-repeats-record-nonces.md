# A restored machine repeats TLS record nonces

**Found by** a model, while fixing [the same fault of a restored process](bug-memory-snapshot-lifts-freeze.md) (area access).

**Scripts** `restored_machine_repeats_record_nonces`.

**Symptom** A signer is restored with its process ID, clock and TCP connections. It sends a record under a sequence number that its original has used,
which the parent's TLS library reports as a bad MAC. A preloaded library stands in for the hypervisor.

**Cause** The snapshot guard needs another process or a pause of over 60 s, and TLS derives a record's nonce from its sequence number alone.

**Fix** Open. A cipher that tolerates repeated nonces was rejected, because no device has it. A hypervisor's generation ID could reveal the restore;
that is untried, and the scenario would have to supply one.

**Tests** The scenario, which is expected to fail.
