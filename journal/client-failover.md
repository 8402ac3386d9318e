# Failover in the clients

## Problem

A paused coordinator and a session that waits for a dead leaf look alike to a client: no answer.
The first needs a repeat elsewhere within a few hundred milliseconds. The second must not be
repeated, because a dead leaf may cost at most 1.1 attempts per session.

## Options

| Option | Assessment |
|---|---|
| Repeat each call after a delay | Rejected at first: with a leaf down, every session would run on every coordinator. One late repeat was added later, for [a coordinator that is cut off from the tree](multi-machine.md#a-coordinator-without-its-tree). |
| HTTP/2 keepalive with a short timeout | Not built. It closes the connection, so a false alarm discards answers in progress. It remains as the 5 s backstop. |
| Heartbeats on the stream; the stream stays open and the first answer wins | Chosen. A false alarm costs one duplicate per pending call, which the write-once store makes safe. |

Silence is counted in the client's 20 ms ticks, not in elapsed time, so a paused client does not
implicate every coordinator when it resumes.

Overload needs no retry budget. A rejected call moves only to a coordinator that has rejected
nothing for 100 ms. In the unit test with three overloaded coordinators, 100 calls cause 102 sends.

## A wrong guess

The first version had only `overloaded` for a coordinator without a store majority. That leaves two
gaps. Calls in progress there get `outcome_unknown` at the deadline, too late to repeat. And when
all coordinators are briefly unready, it looks like a general overload and calls fail at once.
Reply batches now carry `store_unavailable`, on which clients move or hold their calls.

## Result

`custody.toml`, three coordinators, a debug build, on a shared 32-core machine at a load average of
about 100. Each coordinator was paused in turn for 2.5 s, and then one was killed. One run:

| Client | Sessions | Result |
|---|---|---|
| Rust, 1,000/s | 18,145 | All signed; the slowest took 561 ms |
| Python, 200/s | 3,644 | p99 492 ms |

## Faster failover

After a leader's lease of 250 ms, openraft waits another 125 to 250 ms. Followers now start a pre-vote
when the lease ends. They also probe a silent leader, and end its lease at once if the call is refused.
A shorter `election_timeout_ms` was not tried: it also shortens the lease, which a long link needs.

Ending the lease was first assumed to have no other effect. openraft in fact ignores the leader's renewals
for the rest of the term, so after one failed probe of a running leader, a follower granted every pre-vote.
It now refuses them itself while the leader is in contact.

A review of the Rust dispatcher led to four changes, each with a unit test. The Python dispatcher had
the same four defects, and has the same changes and tests.

| Defect | Now |
|---|---|
| The next coordinator in the list got a failed one's whole share, and one coordinator got all repeats. | Turns rotate over the healthy coordinators. |
| If the others rejected the repeat of a call on a paused coordinator, it waited there until it expired. | It is repeated when their backoff ends. |
| A session that had just failed over could be repeated again at once as overdue. | A repeat restarts that timer, at half of the remaining time. |
| A paused coordinator received new calls for 240 ms. | It is avoided once a heartbeat is unanswered for 50 ms. |

Every new client still starts at the first coordinator, so clients that make few calls do not spread.

The slowest session in ms, with `custody.toml`, two replicas, three coordinators and 4,000 sessions/s on
32 threads. Old (`e98a6ff`) and new (`5e9ede7`) ran alternately, with
`crates/nestsig-raft/experiments/failover.py` of the latter. No session failed or was late. A follower's
fault needs no election, so its rows show the client's changes.

| Fault | Old | New |
|---|---|---|
| Follower killed | 35, 45, 34 | 46, 40, 41 |
| Follower paused | 340, 269, 279 | 300, 261, 239 |
| Leader killed | 431, 456, 433 | 92, 121, 91 |
| Leader paused | 477, 505, 533 | 334, 333, 323 |

The p99 of 100 ms windows, normally about 24 ms, was back below 50 ms within 0.6 s before and 0.4 s
after. With three members and 24 busy loops on two cores, neither version changed leader in three runs
of 15 s. The cost: a leader that stalls for 250 to 375 ms is now replaced.

With a round trip of 80 ms patched into the tests' in-process network, one run of about 20 s, half idle
and half with serial inserts, had no election. Four leader crashes then took one term each, and 378 to
456 ms until the next commit.
