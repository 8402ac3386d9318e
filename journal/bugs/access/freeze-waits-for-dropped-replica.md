# `freeze` fails for a replica that no file lists

**Found by** a model tester.

**Symptom** The manifest drops a replica. The others reload, and it is stopped afterwards. Each `freeze` then exits with 1, and says to remove an address that no file has. Another reload ends that.

**Cause** The dropped replica still dials the others after their reload, and `announced` in `siblings.rs` keeps its list until the next one.

**Fix** **Open.** Keep the failure, since the replica may only be cut off. Say in the manual and in `--confirm` to reload the others after its stop, and in the error that a reload suffices if no file lists it.

**Tests** `test_freeze_waits_for_dropped_replica` is expected to fail.
