# One undecided approval blocked every tree

**Found by** a model tester, in the area of overload control.

**Scripts** `timed_out_approvals_block_other_tree`.

**Symptom** After one request had timed out at an idle approver, a second slow request made another tree's sessions fail and lose
reserved nonces. This was an unreleased regression from [the concurrency limit](pause-keeps-approver-overloaded.md).

**Cause** The timeout set the limit to 1. The second request held that slot, so no answer could raise the limit.

**Fix** Reserved nonces [bypass the limit](approver-stall-outlasts-recovery.md). If the limit has admitted no call for 500 ms, and
for twice the latest answer's latency, it admits one as a probe. An answer raises the limit to the concurrency at which its call
started. A minimum limit was rejected: more slow requests would fill it, and it would overload an approver with one worker.

**Cost** An ordinary request may wait for one probe interval, and for another whenever the probe is itself a slow request.

**Tests** The scenario and `answered_probe_raises_the_limit_above_the_undecided_calls`.
