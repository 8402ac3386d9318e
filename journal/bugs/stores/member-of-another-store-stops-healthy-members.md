# A member of another store stops healthy members

**Found by** a model tester (operator).

**Scripts** `returning_member_stops_recovered_store`, `initialized_member_stops_healthy_majority`.

**Symptom** After `store recover`, a former member boots, and the recovered member marks itself as diverged for good. A mistaken `store init` on one
member's new disk does the same to both healthy members. The error for unreachable members advised that command.

**Cause** A member loaded its history when it opened its storage, but its store ID only after it had applied its log. Calls in between passed the check of
the ID, and the histories of two stores always conflict.

**Fix** The ID and the history are loaded together, and a reopen refuses a directory of another store. A conflict stops the receiver only if the call has
its store ID, and otherwise only refuses the call. That would not have sufficed: a diverged member of 8f30687 never reads its ID, and tells every caller
with another history to stop. A caller therefore asks for the receiver's ID before it stops, and a diverged member now reports its ID. No message format
changed. `store init` is advised only if every member has answered with an empty directory.

**Cost** One call before a member stops. A diverged member of 8f30687 cannot stop a caller by its answer, only by its own calls. A running member of 8f30687
can still be stopped by another of that release.

**Tests** Both scenarios, and in `nestsig-raft`: `caller_of_another_store_stops_nobody`, `reported_conflict_stops_the_caller_only_within_its_store`,
`reopen_refuses_the_directory_of_another_store` and `store_init_is_advised_only_if_every_directory_is_empty`.

**Later** The caller's question and its test, `reported_conflict_stops_the_caller_only_within_its_store`, were deleted. Members refuse the
protocol version of 8f30687, and every newer receiver compares the store ID before it reports a conflict.
