# Links without HTTP/2, and on several cores

## Problem

A batch crosses the 30-signer tree in 142 frames. At `972cbe9` those frames, the runtime and the state machines took over half of a
batch's fixed cost and 40% of a session's. A group with 28 children also saturated its I/O thread with two thirds of the cores idle.

## Method

Clusters of `topologies/large.toml` ran on 16 virtual cores with IFMA, while builds ran on the other 16. Single runs of one binary differed
by 15%, so each change had a switch in one binary. All variants stayed up, and took turns in 8 to 12 rounds of 1 s. A ratio is the median
of the rounds' ratios of CPU time per session, with the quartiles. Two equal clusters gave 1.008 (0.985 to 1.030), so anything within 2% is noise.
Running the variants at the same time did not work: the slower one forms larger batches, which hides its cost.

## Roofline

A C program passed the same frames through the same tree of processes on loopback TCP, with one `write`, one `epoll_wait` and one `recv`
per frame and no other work. The other columns are `perf` shares of the CPU time in neighboring runs.

| ms per batch | Bare TCP | `972cbe9` | Now |
|---|---|---|---|
| About 1 session per batch: all | 3.5 to 4.1 | 20.6 | 19.6 |
| Kernel | 3.5 to 4.1 | 5.7 | 6.0 |
| HTTP/2, TLS, Tokio and the driver | | 4.6 | 3.7 |
| Allocator and copies, including those of the arithmetic | | 2.6 | 2.1 |
| Arithmetic | | 5.9 | 5.7 |
| 86 to 90 sessions per batch: kernel | 6.4 to 7.4 | | 11.9 |
| TLS, Tokio and the driver, of which AES-GCM is 2.3 | | | 6.9 |
| Allocator and copies | | | 12.7 |
| Arithmetic | | | 57.6 |

Another pair of runs gave 19.9 ms against 23.8 for the first row, and five alternating pairs at 50 sessions/s a ratio of 0.88 (0.84 to 0.91).

**The aim of halving these costs was missed.** The kernel alone needs 25 to 29 µs per frame here, mostly to wake an idle virtual core. Each
process then runs on cold caches: the hottest instructions outside the kernel are first loads in the allocator and in `memmove`, and no function of the
runtime has over 1%. Fewer batches save more than cheaper frames do; see [batch gathering](batch-gathering.md).

## Each change by itself

| Change | CPU ratio | Decision |
|---|---|---|
| HTTP/2 instead of a length prefix, at 4,000/s | 1.052 (1.008 to 1.057) | The length prefix is negotiated by ALPN. |
| The same at 400/s | 1.086 (1.051 to 1.160) | Devices and earlier releases keep gRPC. |
| Polling the sockets after every inline job, at 400/s; with held requests at 3,000/s | 1.065 (0.971 to 1.072); 0.963 (0.924 to 1.030) | Noise. Removed, since it is a system call before each reply. |
| An outbox that grows from zero in each frame | 1.014 (0.955 to 1.086) | Noise. It reserves its recent size. |
| Generating nonces inline during the witness's round trip | 0.992 (0.980 to 1.001) | Rejected: p50 rose from 11.7 to 12.3 ms. |
| Twice the refill interval and job size | 0.980 (0.955 to 1.028) | Rejected: noise |
| Transparent huge pages, at 4,000/s; at 400/s | 0.961 (0.944 to 0.970); 1.024 | Rejected: 35 MB more per signer, and p99 at 400/s rose from 5.4 to 7.6 ms. `MIMALLOC_ALLOW_THP=1` enables them. |
| jemalloc, at 4,000/s; at 400/s | 0.985 (0.961 to 1.001); 1.026 | Rejected: noise |
| gperftools' tcmalloc, at 6,000/s; at 400/s | 0.953 (0.912 to 0.999); 1.011 | Rejected: a system library in the process that holds keys |
| A thread-local LIFO cache in front of mimalloc, at 4,000/s; at 6,000/s | 0.959 (0.926 to 0.976); 0.980 | Rejected: an allocator of our own in `unsafe` code |

I expected much of the inline nonces. They cut context switches from 9.3 to 7.1 per session, but batches of 21 nonces cost nearly as much more as that saves.

Not built, by their shares of the profile at 8,000 to 9,000 sessions/s:

| Idea | Most that it can save | Why not |
|---|---|---|
| Our own TLS record layer, decrypting in place | 3%: three copies of each received byte | Key updates and alerts would become our code. |
| Another AES-GCM | Under 2.3% | ring already uses VAES. |
| A batch record with columns, and one table entry per batch at the child | 3%: decoding, boxes and moves | Nine tenths of a request are its own nonce path, message and hint. Fault injection and every checker would need a second format. |
| Sending the witness's extension before self-verification | One wake-up of three at a signer | The inline nonces saved that wake-up too. A wrong hint changes the digest. |

## A wide group

On `topologies/wide.toml`, the group copies, encrypts and writes 40 KB per session. When its I/O thread is short of time and a step has 1 MiB
to send, it now lends those links to workers for one write. Fixed link threads were not built, since they add a wake-up to every frame at any load.

| At 10,000 sessions/s, with jobs on workers | µs per session on the group's I/O thread | All CPU | p99, ms |
|---|---|---|---|
| The I/O thread writes | 78 | 1.043 | 35 |
| Workers write | 46 | 1.031 | 29 |
| **Workers also copy the nonce path into each frame** | 40 | 1 | 27 |

With default settings and delayed replies at 13,000 sessions/s, p99 was 40 and 33 ms. At `972cbe9` it was 654 ms, and the second run rejected 8%.
At 40 µs the thread can serve 25,000 sessions/s. That rate was not run, since 16 cores saturate first. What remains on the thread
is mostly the children's replies: 56 points to parse and 28 table updates per session.

## Memory for small records

One frame of 4 MiB of `Repeat` records took a signer from 14 to 197 MiB, because each became a queued item of 400 bytes. Records are now decoded as the node
takes them. The other records that are smaller than their replies got limits: 8 repeats of a reply, one hello per link, and 65,536 requests in a frame to a witness.

## System calls per frame

A preloaded library counted the calls into libc of all 95 processes of `topologies/large.toml`, in the replicated layout with delayed replies. The machine was
overloaded by other work in all three runs of 5 s, so only the ratios to the frames sent on links are given. They include the calls of the API and of Raft.

| Call | Per frame |
|---|---|
| Writing to a socket | 1.09 to 1.20 |
| Reading from a socket; under 0.01 found nothing | 0.99 to 1.10 |
| `epoll_wait` that may block | 0.90 to 1.27 |
| `futex` and `write`, mostly at the coordinators | 0.40 to 0.56 |
| `timerfd_settime` | 0.34 to 0.45 |
| Reading a thread's CPU time | 0.15 to 0.22 |
| `epoll_wait` with a timeout of 0 | 0.11 to 0.16 |
| All | 4.1 to 5.0 |

Seven tenths are the write, the wake-up and the read that each frame needs. The last three kinds wake no thread, and are a sixth of the calls. Nothing was
changed: a large reduction needs fewer frames, which [batching](batch-gathering.md) trades against latency.
