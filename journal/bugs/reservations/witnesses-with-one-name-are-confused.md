# A reload confuses two witnesses with one name

**Found by** a model tester (access).

**Scripts** `witnesses_with_one_name_are_confused`.

**Symptom** Two witnesses share a name and have different pins. One reload removes the first and gives the second a new address. The second's
reservations are lost. If the files had changed while the first was down, the signer also freezes itself, although it was never restored.

**Cause** A reload paired old and new entries by name alone, so the removed witness's incarnation got the new address. Its record of the settings then
met another witness's register, whose version was higher, and took the signer's own earlier settings for a change. That freeze came with
[the registers](../access/snapshot-before-crash-lifts-freeze.md).

**Fix** Entries are paired by name and pin, then by name and address, and only then by name. Independently, a register's value names the process that wrote it,
and a process remembers its digests, so it recognizes its own values at any witness. After a new address or pin, it compares no versions until it has written again.
Rejecting equal names would have broken valid configurations.

If one reload changes both the pin and the address of a witness and removes another of that name, nothing in the files says which one stays. The pairing is then arbitrary.

**Cost** 32 bytes of memory per change of the settings. A register holds 12 bytes of the digest instead of 24.

**Tests** The scenario, and `rollback::own_former_settings_at_another_witness_freeze_no_signer`.
