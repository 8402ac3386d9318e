# The systemd guide left directories inaccessible

**Found by** a model tester (operator's tools).

**Scripts** `init_as_root_hides_state_directory`, `systemd_unit_blocks_other_volumes`.

**Symptom** A node could not read its directory below a `/var/lib/nestsig` that root's `init` had created, or write to another
volume.

**Cause** Missing ancestors get mode 0700, and the units have `ProtectSystem=strict`. The guide mentioned neither.

**Fix** The guide sets that directory's mode, and shows the drop-in for another volume. Both defaults are safe, and stay.

**Cost** None.

**Tests** The first scenario. No test runs systemd, so the drop-in is untested.
