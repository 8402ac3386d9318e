# After a stall, every attempt started too late

**Found by** a model tester, in the area of links.

**Scripts** `stall_leaves_tree_unable_to_sign`.

**Symptom** A healthy tree 200 ms away signed 27 of 400 sessions/s after one stall.

**Cause** The backlog was served oldest first, so each attempt started with 20 to 50 ms left, and too few succeeded to enlarge the
window.

**Fix** A flow serves its newest call first while its oldest has less than 1.5 median latencies left, and no attempt starts with
less than the minimum latency. The median was rejected for that second test, because the replies that end a stall inflate it.

**Cost** Some old calls of a backlog expire while newer ones are signed.

**Tests** `recovery::distant_tree_names_its_stalled_leaf_and_then_signs_again`, and
`backlog_whose_oldest_call_lacks_time_is_served_newest_first`.
