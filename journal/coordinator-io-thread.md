# The coordinator's I/O thread

## Problem

One thread runs a coordinator's state machine. With three coordinators at 100,000 sessions/s it was 81 to 83% busy, and with two it was saturated:
p99 was about 400 ms. On 60 slower machines it was 80 to 87% busy at 19,000/s per coordinator.

## Method

Two signers with two replicas each, 100,000 sessions/s for 5 s after 2 s of warm-up, on two coordinators while the third is killed. The machine had 32 virtual AMD EPYC
threads without IFMA, and ran nothing else. Variants took turns, three times each, through temporary switches. Every session was signed and verified.
The thread's time is from its `schedstat`. The two series had different virtual machines, and the first had steal time, so compare only within one.

## Roofline

Two coordinators have 20 µs per session. The thread computes no curve arithmetic under load, and the API's TLS, HTTP/2 and decoding run on other threads.

| Work on the thread | Share of a profile at `ecc88205`, on an overloaded machine with IFMA |
|---|---|
| The session's state machine and its commands | 39% |
| Admission and windows | 12% |
| Accepting a call | 11% |
| Answering it | 6% |
| The children's replies | 6% |
| Encrypting, sending and receiving | 4% |

The bytes need under 1 µs. No function has over 11%, which is `memmove`, and the others' time follows their first access to a session: checking a 36-character ID took 0.4 µs.
So the guess is that cache misses dominate, since each session's allocations pass between an API thread, this thread and two workers. The machines have no counters that could confirm it.

## Each change by itself

| Series | Variant | µs per session on the thread | p99, ms | Steal time, % |
|---|---|---|---|---|
| 1 | `ecc88205` | 20.1, 19.8, 20.6 | 381, 407, 393 | 4, 1, 2 |
| | **A yield after each step with an effect, or under load** | 19.8, 17.6, 18.4 | 217, 76, 177 | 4, 0, 0 |
| | The same with huge pages | 18.5, 19.6, 17.1 | 95, 214, 71 | 0, 5, 0 |
| 2 | All changes | 17.2, 16.9, 17.4 | 93, 89, 106 | 0 |
| | Without **answers in a job** | 18.2, 17.8, 18.1 | 92, 87, 87 | 0 |
| | Without **the windows' search hints** | 17.9, 17.6, 17.4 | 89, 95, 98 | 0 |
| | All changes, [profile-guided](profile-guided-build.md) | 15.9, 15.4, 15.3 | 73, 75, 85 | 0 |

- **The yield** gains most. Store requests are tasks on the same thread, and Tokio polls sockets only between tasks. A driver that always had input yielded only when its budget of
  128 operations was spent, so lookups, writes and replies waited for many steps.
- **Huge pages** are within the noise here, apart from the pair without steal time (7%). With three coordinators, p99 was 73, 130 and 58 ms against 161, 94 and 105, at steal times of 1, 12 and 0%
  against 11, 5 and 5%. They [cost 35 MB per process](link-costs.md#each-change-by-itself), so a process allows them only once its jobs move to workers. Series 1 had them from the start.
  The allocator touches three before `main`, which adds 5.6 MB to every process.
- **Answers in a job** save 5% of the thread and 1.2 µs on the API's threads, which now get larger batches. They did not lower p99, since the job queues behind arithmetic. In the
  simulator, that cost a coordinator that is short of CPU a tenth of its throughput. The answers therefore run as a task on the API's threads instead, which the table does not include.
- **Search hints** save 3%. Each change of a window's load searched its samples, about ten times per session.
- The check of an ID has no branch per character now. That was not timed by itself.

## Result

One run each at `ab1e419b`, with at most 1% steal time. Every session was signed in time.

| 100,000 sessions/s | p50, p99, ms | Worst second's p99 | µs per session on the thread; busiest thread |
|---|---|---|---|
| Three coordinators, 60 s | 42, 63 | 81 | 21.5; 72% |
| The same with random IDs, 20 s | 44, 81 | | 20.9; 70% |
| Two coordinators, 60 s | 60, 462 | 638 | 18.5; 93% |

**Three coordinators meet the target, and two have no headroom.** Their typical second has a p99 of 89 ms, and one burst of unknown cause took two seconds to drain.
The thread takes 1.3 µs more than in series 2. That is another machine and a longer run, with other changes to sessions in between, so the answers' move to the API's threads has no figure of its own.

## Not built

| Option | Reason |
|---|---|
| Two state machines per process | A prototype cut one coordinator's p99 at 70,000/s from 622, 142 and 39 ms to 43, 41 and 36, for up to 10% more CPU. Each would need its own links, pools, witness requests and reconciliation. It is the step that remains, since the thread is still 87% busy. |
| Dropping finished tasks on a worker | 3% of the thread, but it would contend for the reference counts of the tree and the caller. |
