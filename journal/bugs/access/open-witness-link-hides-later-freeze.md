# An open link to a witness hides a later freeze

**Found by** a model, in the control of [another scenario](snapshot-before-first-record-lifts-freeze.md) (area access).

**Scripts** `open_witness_link_hides_later_freeze`.

**Symptom** After a snapshot of its machine, a signer crashes, restarts and is frozen. Restored before its witnesses' timeout of 3 to 4 s, it signs on its old links.

**Cause** A signer reads its register only when a link opens.

**Fix** The witness remembers the value that each link has read. If the register has other settings by then, an extension on that link closes it instead, and the
signer reads the register when it reconnects.

Rejected:

- Closing the other links at each write. Two processes with one identity would close each other's links without end. A frozen one extends nothing, and equal settings close nothing.
- Sending the new value unasked, which the signer could take for the answer to a write in flight.

**Cost** Two map lookups per batch at the witness. A draining process whose successor has already started reconnects once.

**Tests** The scenario, which shows the bug only within that timeout, and `registers::link_that_has_missed_other_settings_releases_nothing`, which always does.
