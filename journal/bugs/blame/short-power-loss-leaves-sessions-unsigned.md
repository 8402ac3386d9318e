# After a short power loss, the oldest waiting sessions started last and expired

**Found by** a model tester, under load.

**Scripts** `short_outage.py`, a load script for 32 idle cores.

**Symptom** At 4,000 sessions/s, a power loss of 1 s at every replica of two deep signers left 344 to 1,250 sessions unsigned in 3 of 9 outages, against 0 of 9 at 21bc6881. Some were
recorded as `failed`, and others named healthy subtrees. After a plain kill, all were signed.

**Cause** d6d2d431 let a window's queue time decide the order of a backlog: if the oldest call cannot finish behind the present load, the newest starts. That time is the load divided
by the recent rate, and after an outage the rate says nothing about the child.

1. The attempts that the paused signer held fail when its links close. They have used over half of their time, so they count as expired, and the window starts anew. A plain kill fails them at once.
2. In that slow start, both the window and the rate are four times the deliveries so far. A full window therefore always seems to need 1 s. Without a restart of the window, the rate is
   that of the earlier load, lowered by the stall.
3. The oldest calls have about 0.4 s left, so the backlog is served newest first, and they expire.
4. Such a call names the child that blocked its tree for most of its time. Only each child's latest blocking period was kept, so a short one after the return displaced the outage, and
   the call named whichever pool was empty last. A call that started late always did.

The question for one machine with 32 idle cores was where the time goes after the signers return. A development build of ceed05a4 saturates that machine below 4,000 sessions/s, so it ran at
1,200 and 1,800. Its metrics showed step 1: in most outages a coordinator's window for `regions` fell from several hundred to 18. The script's outage lasts about 1.35 s, since it waits 0.1 s after each kill.

**Fix** A window has no queue time until its run has lasted 500 ms, so the median latency decides until then, as at 21bc6881. A tree keeps the 32 latest blocking periods of each child, which a late start consults too.
The table has the unsigned sessions of about 3,200 in the simulator, at 1,300 sessions/s.

| Order of the backlog | Power loss, capacity 4,000/s | Power loss, 3,300/s, three coordinators | Kill, 3,300/s |
|---|---|---|---|
| ceed05a4 | 500 | 320 | 487 |
| No queue time at all | 0 | 0 | 0 |
| **None in a run's first 500 ms** | 0 | 0 | 0 |

The load script then ran on 32 cores with development builds at 1,200 sessions/s, alternately, three times each. Such a build has a latency of about 120 ms there, and the outage leaves about 400 ms.

| Build | Unsigned sessions in nine outages | Culprits outside the stopped signers' paths |
|---|---|---|
| ceed05a4 | 591, 0, 0, 672, 0, 44, 573, 185, 57 | In three outages |
| 6e56ee52 | 0, 0, 0, 0, 0, 8, 112, 493, 52 | None among each outage's four most frequent answers |

So the losses are fewer, but not gone. The fix has not run as a release build at 4,000 sessions/s.

With the fix, a release build at 4,000 sessions/s lost no session in 8 of 9 outages. The first outage of the first run lost 2,165, most of which named healthy subtrees, and 386 were recorded as `failed`. That was not traced, so the bug stays open.

**Rejected**

- No queue time at all brings back [expired attempts under overload](overload-expires-admitted-attempts.md).
- None for 1 s lowered the goodput of an overloaded distant leaf below its test's limit, with two of four seeds. The other two fail without any change.
- Starting the earliest call that has enough time, also before the first delivery, cut the first column only to 56 by itself. Added to the fix, it cut the losses of an outage that is 400 ms longer from
  1,090 to below 650. But it lowered that leaf's goodput too. The figure of 650 is for 1 s in place of 500 ms.

**Open** Once the oldest call lacks time, the whole backlog is still served newest first. With other arrival times than the table's, the kill left 524 sessions unsigned despite the fix. It left none with
the last rejected option and 1 s. `recovery::outage_costs_only_the_sessions_that_it_outlasts` is the expected failure.

Step 1 remains, and the code of 21bc6881 has it too. The window needs about five round trips to grow again. It could be kept when a withdrawal explains the failures.

**Wrong guesses** The withdrawal that a standby's return causes, and its hedges. Both occur, but in the simulator cost no session once the order is right.

**Cost** In the first 500 ms after a stall, an overloaded child may get attempts that lack time.

**Tests** `recovery::short_power_loss_of_two_signers_costs_no_session`, `recovery::sessions_that_expire_as_an_outage_ends_name_no_healthy_child` and `queue_time_is_unknown_at_the_start_of_each_run`.
