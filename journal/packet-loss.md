# Lost packets

The probes described here were later deleted. Their last commit is `972cbe9`, and the last section has the reasons.

## Problem

With 1% loss from each signer, p99 was about 250 ms. Linux bounds its retransmission timeout at 200 ms, and
adds that bound to its tail loss probe when one packet is in flight, the usual state of these links. `Repeat`
does not help, since the repeated reply queues behind the lost one.

## Method

The kernel had no netem. `bench --link-delay-ms` delays above TCP, which would then recover in microseconds.
`benchmarks/namespace.py` therefore routes loopback packets through a TUN device in a private namespace, and
nftables drops them on input.

## Options

| Option | Result |
|---|---|
| `TCP_RTO_MIN_US` | Chosen. It needs Linux 6.15. |
| A sysctl, or a BPF program | Needs root, and reaches beyond the process |
| `rto_min` on a route | Works on old kernels, but is the operator's to set. Documented. |
| Probes after unacknowledged data | Used where the option was missing, then deleted |
| Reconnect a stalled link | Not tried. A closed link loses its pool and its sessions with reserved nonces. |

A probe is an empty HTTP/2 frame of an unassigned type, written between TLS and `h2`, so one wrapper serves every
protocol. gRPC servers limit PINGs, and an empty `Frame` message exists only on tree and witness links. Probes
cost wake-ups: at 10 sessions/s, 84 ms of CPU per session instead of 48. They are off where the option works.

The whole cluster with 10 ms per link and 1% loss, in single runs on a busy machine:

| Sessions/s | Method | p99 healthy, ms | p99 with loss, ms |
|---|---|---|---|
| 10 | None (`9d3e81e`) | 87 | 298 |
| 10 | Probes | 90 | 136 |
| 10 | Socket option | 92 | 151 |
| 500 | Probes | 82 | 291 |
| 500 | Socket option | 93 | 105 |

## Why probes are not enough

The wrong guess was that later probes would also cover a lost retransmission. On a link with a short round
trip, such as the witness's, recovery starts with nothing else in flight and so with a congestion window of one
packet. If that retransmission is lost, no probe can leave. With 30 leaves, 300 packets/s each and 1% loss, that
is expected about once per second.

A model with plain sockets (19,000 messages per cell, 200/s per link, 3% loss) counted stalls of 200 ms:

| Round trip, congestion control | Nothing | Probes | Probes in pairs | A probe after every write | Socket option |
|---|---|---|---|---|---|
| 0.4 ms, BBR | 11 | 14 | 4 | 0 | 0 |
| 0.4 ms, CUBIC | 18 | 20 | 7 | 10 | 0 |
| 10 ms, BBR | 1 | 1 | 0 | 0 | 0 |
| 10 ms, CUBIC | 3 | 1 | 1 | 0 | 0 |

On a busy link the data itself does the probing. Pairs send four times as many probes and leave a third of the
stalls, which would still decide p99, so they were not adopted.

## Why the probes were deleted

- At 500 sessions/s they left p99 at 291 ms, against 105 ms with the socket option. They helped only links that
  were nearly idle.
- They could break a link. nghttp2 1.68 closes a connection that receives more than 33 frames of unknown types per
  second, and an approver, a device or a proxy may be built on it.
- They wrapped every read and write of every connection, also on kernels that did not need them.

Before Linux 6.15 the remedy is `rto_min` on the routes between the nodes. The target for packet loss holds with
the socket option or with `rto_min`, and not without both.
