# One flow filled a child's window

**Found by** a model tester, in the area of limits and guards.

**Scripts** `slow_approvals_block_other_tree`, `longer_timeout_starves_other_client`, `stalled_claims_block_ordinary_sessions`.

**Symptom** Forty requests that waited for an approver, an overload with a longer timeout, or reserved nonces at a paused replica
locked every other flow out of that child.

**Cause** Each call compared the load of all flows with its own window. A stalled request leaves the load only when a later one
overtakes it, which a full window prevented.

**Fix** `control/shares.rs` gives each flow a minimum share by its own load. The shortest recent horizon limits the queue of all
calls, because a slot behind a queue of 1 s is useless to a call with 0.8 s. Requests at a replica that pooled nonces avoid count
only against reserved nonces. A fixed minimum per flow was rejected: 10,000 trees would overrun any child. With only these
changes, the other flow overtook the 40 requests, whose hedges and repeats then occupied the approver. A flow that signs nothing
now gets one round of hedges, and then only tail probes.

**Cost** The load can exceed a window by the minimum shares. Under overload, one call with a short timeout shortens all queues, to
no less than 200 ms, for 10 s.

**Tests** `shares.rs` in the simulator, and the unit tests in `control/shares.rs` and `control/window.rs`.
