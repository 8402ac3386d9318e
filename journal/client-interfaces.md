# The cost of each client interface

All runs used `custody.toml` and a release build, for 3 s each, on a shared 32-core machine at a
load average of 55 to 115. Latencies mostly reflect that load, so the comparisons use CPU time.

## gRPC and HTTP

`nestsig bench --rate 4000 --transport T`, three alternating runs, in µs of CPU per session:

| Transport | Coordinator | Client |
|---|---|---|
| gRPC stream | 253, 132, 206 | 81, 37, 54 |
| gRPC unary | 259, 168, 244 | 144, 78, 118 |
| JSON over HTTP/2 | 196, 178, 212 | 91, 84, 102 |

The second unary run had 12% rejections. At the coordinator, the transports differ by less than the
noise. With 120,000 sessions/s offered over the stream, the server's API threads used 0.14 cores
and the load generator 0.7. One `nestsig sign` took 33 ms, including process start and TLS.

## The worst gap: Python

The first Python client (commit 945a68c) used aiohttp, with one HTTP/1.1 connection per concurrent
call. At 1,000 sessions/s it failed more than half of them. The likely cause, which was not
profiled: a latency spike opens many connections, and their TLS handshakes cause the next spike.
A connection limit was not tried, since sessions that wait for a dead leaf would then occupy the
pool and block other trees. The client now uses the batched gRPC stream.

`clients/python/benchmark.py --rate 1000`, three runs each; the first two rows alternated:

| Client | CPU per session, ms | p50, ms | p99, ms |
|---|---|---|---|
| aiohttp | 4.8, 3.9, 3.7 | infinite | infinite |
| Stream, `grpc.aio` (commit 6a0d7b7) | 0.54, 0.54, 0.56 | 9, 6, 7 | 39, 71, 80 |
| Stream, blocking gRPC in a thread | 0.48, 0.57, 0.50 | 22, 16, 19 | 120, 42, 51 |

`grpc.aio` raised `Event loop is closed` in a second event loop after the first had closed, and each
synchronous client has its own loop. The thread avoids that, so it was chosen although its median
was higher. At 4,000 sessions/s its batches are larger, and it takes 0.11 to 0.14 ms per session.

aiohttp also repeats an idempotent request after a disconnection. If that second try cannot
connect, the caller sees only the connection error, and would report a call that may have started
as rejected.

## The load generator

- Signatures are verified after the run. Low-priority threads would still share cores and caches
  with the service. The price is about 160 bytes of memory per session.
- A plain thread paces the sends. Tokio's timers round up to 1 ms, which would count as latency.
- An infinite percentile is written as the largest double. In JavaScript, `null < 100` is true.
