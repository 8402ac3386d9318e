# `freeze` fails for a replica that no file lists

**Found by** a model tester.

**Symptom** The manifest drops a replica. The others reload, and it is stopped afterwards. Each `freeze` then exits with 1, and says to remove an address that no file has. Another reload ends that.

**Cause** The dropped replica still dials the others after their reload, and `announced` in `siblings.rs` keeps its list until the next one.

**Fix** A replica tells its siblings once its signer has shut down. They then drop those of its addresses that the owner has removed from their
own files since their start. In every other case the command still fails, and its error says to reload even if no file lists the address.

**Rejected** An expiry of the lists, or trusting a refused connection: the replica may be cut off and still sign. Dropping every replica that shuts
down: one that a restored sibling has never listed is expected back.

**What remains** The others need another reload if the dropped replica is killed, or if they were restarted while it still ran.

**Cost** A shutdown waits up to 1 s for a silent sibling.

**Tests** `test_freeze_waits_for_dropped_replica`.
