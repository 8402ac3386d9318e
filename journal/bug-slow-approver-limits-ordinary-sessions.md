# An approver of 1 s signs under half of 100 ordinary sessions per second

**Found by** a model tester (overload), as a lead, and reproduced by a model.

**Scripts** `slow_approver_limits_ordinary_sessions`.

**Symptom** One signer's approver takes 1 s, and has 600 threads. Of 1,400 sessions at 100/s with a timeout of 2 s, 636 and 530 were signed in two runs on busy cores.
The others answered `late` or `unavailable` for that signer, or `overloaded`. The same approver signed all 1,400 sessions with reserved nonces, so it is not
the bottleneck. No failure is recorded, and each ID can be repeated.

**Cause** Not established. By reading: the signer's window starts at 18 attempts and grows once per latency, and the approver gets three quarters of a request's
remaining time. A session that waits 0.4 s for a slot therefore fails, and its attempt adds nothing to the window.

**Fix** Open, and not attempted.

**Tests** The scenario, which is expected to fail.
