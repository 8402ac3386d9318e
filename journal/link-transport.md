# Link transport

[Links without HTTP/2](link-costs.md) replaces this entry's choice between two nestsig nodes. The `link_cost` and
`signer_throughput` examples were last in commit `972cbe9`.

## Problem

On the 30-signer tree a batch crosses 71 links twice. The budget was about 0.1 ms of I/O CPU per
session at batches of 32, which is 22 µs per frame for both ends together.

## Method

`cargo run --release -p nestsig-runtime --example link_cost`: a parent thread exchanges frames with
five child threads over loopback, 900 bytes down and 226 bytes up per session. Figures are CPU µs per
frame for both ends, kernel included: the median and range of five alternating runs.

The 32-core virtual machine had a load average of 50 to 80 from other work. Unpinned runs varied
threefold, so the comparisons are pinned to one core with `taskset`. That leaves out cross-core
wake-ups, and differences under about 10% are still noise.

## Framing

All TLS rows include the read buffer described below.

| Transport | Batch of 1 | Batch of 8 | Batch of 32 |
|---|---|---|---|
| tonic, answering inside its handler | 13.1 (10.4 to 13.7) | 15.4 (11.9 to 15.8) | 22.8 (17.0 to 23.5) |
| **gRPC on `h2`, with the whole driver** | 12.3 (9.8 to 14.5) | 14.3 (11.0 to 16.1) | 20.9 (18.7 to 22.3) |
| Length prefix on TLS, no driver | 10.2 (8.0 to 10.3) | 11.5 (9.1 to 11.9) | 17.8 (13.9 to 17.8) |
| Length prefix on TCP (the roofline) | 8.7 (6.9 to 9.5) | 8.9 (7.4 to 10.7) | 10.1 (8.7 to 12.2) |
| The driver, unpinned | 18.7 (12.3 to 34.2) | 21.1 (16.7 to 38.3) | 39.8 (24.0 to 46.4) |
| TCP, unpinned | 10.1 (9.2 to 25.2) | 11.9 (9.0 to 30.2) | 22.0 (10.2 to 25.5) |

My guess that tonic would cost much more than `h2` was wrong: the gap is 1 to 2 µs, though the tonic
row has no driver and none of the channels that one would need. `h2` stays for control. The task that
advances the machine also polls the connection, so a frame is in the socket before a job occupies the
thread, and the send queue can be counted in bytes. Tests check both directions against tonic.

Dropping gRPC would save at most 3 µs per frame, or 14 µs per session at batches of 32. That is about
1% of a session, and device vendors would lose their gRPC libraries, so it was rejected.

## Other changes, each by itself

| Change | Batch of 8 | Batch of 32 | Decision |
|---|---|---|---|
| 64 KiB read buffer below rustls (a separate series) | 19.7 to 16.4 | 28.2 to 24.6 | Kept |
| aws-lc-rs instead of ring | 14.3 to 13.9 | 20.9 to 18.7 | Rejected: the ranges overlap, and it adds a large C build |
| AES-256-GCM instead of AES-128-GCM | 14.3 to 14.7 | 20.9 to 21.6 | Within noise; AES-128 is preferred |
| ChaCha20-Poly1305 | 14.3 to 17.6 | 20.9 to 33.6 | Offered last |
| mimalloc, preloaded | 14.3 to 14.1 | 20.9 to 20.7 | No gain |
| jemalloc, preloaded | 14.3 to 13.8 | 20.9 to 21.6 | No gain |
| `SCHED_BATCH` | 14.3 to 14.1 | 20.9 to 19.9 | Within noise |

rustls reads 4 KiB at a time. Over the three batch sizes `strace -c` counted 2.17 reads per frame
without the buffer. With it, a frame takes 1.00 `writev`, 1.00 `recvfrom` and 0.73 `epoll_wait`.

Reading the sources gives one user-space copy to send (into the TLS record) and three to receive
(read buffer to rustls, rustls to its plaintext queue, and from there to `h2`). The link itself
copies only a message that spans HTTP/2 frames.

## In a cluster

`perf` on the I/O and worker threads of the 30-signer tree, overloaded, at 3.4 frames per session:
arithmetic 69%, kernel 9.2%, allocator 3.6%, `memmove` 2.9%, `h2` and buffers 2.1%, Tokio 2.0%, TLS
1.7%, the driver 0.5%. At 1,000 sessions/s an earlier build sent 58 frames per session, and 1.8 ms of
its 7.1 ms per session was system time, led by context switches and wake-ups.

## Result

At batches of 32, 142 frames cost 93 µs per session pinned and 177 µs unpinned on the busy machine,
against 45 and 98 µs for bare TCP. The budget is met only without cross-core wake-ups. Half or more
of a frame's cost is the kernel's, so the remaining gain is in sending fewer frames.
