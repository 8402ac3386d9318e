# A hung disk blocks a signer's start

**Found by** a model tester (area access). It is a regression from [the start file](snapshot-before-first-record-lifts-freeze.md).

**Scripts** `hung_disk_blocks_signer_start`.

**Symptom** A signer that restarts while the syncs of its volume hang never signs.

**Cause** It synced `config.started` on its main thread, without a timeout.

**Fix** A detached thread writes the file. After 8 s, the signer continues as it does after a failed write.

**Cost** A sync that takes longer leaves that process without a [saved start time](unrecorded-freeze-is-lifted.md).

**Tests** The scenario.
