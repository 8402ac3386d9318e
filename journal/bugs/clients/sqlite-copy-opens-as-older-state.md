# A copy of a SQLite file opened as an older state

**Found by** a model, in a trial of the installed packages.

**Symptom** `cp node.db elsewhere`, while the node ran or after its crash, gave a file that `ChannelSigner.recover` opened without an error. It had none of the three
open channels. A larger one would lack the latest signatures for a force close, and hold revoked ones. The approver's `state.db` opened likewise, without its latest channels and usage.

**Cause** Both use WAL mode, where the latest commits are only in `FILE-wal` until a checkpoint. The manual named only the main file.

**Fix** `nestsig-sqlite` opens both. It puts a marker table into the main file, drops it at a clean close, and refuses a marker without a log.
A checkpoint after every commit would make the main file sufficient, but adds syncs to each of an update's writes, so it was not tried.
The marker is skipped on a full disk, where a force close must still work.

**Tests** `copy_of_an_open_file_is_refused_without_its_log`, `copy_of_an_open_state_is_refused_without_its_log`
