# Overload with short timeouts

[Rejecting only what has waited](admission.md) replaces this design.

## Problem

The admission limit follows completions, with a target delay of 400 ms. Calls with a timeout of 500 ms expire in such
a queue, so nothing completed, the limit never fell, and the signers worked only on expired calls. Every overload
benchmark had used the default timeout. A reviewer's model of another limiter bug suggested the case.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Scale each latency by its call's timeout | A healthy subtree 100 ms away would look overloaded to calls of 300 ms. |
| Expiries lower the shared limit | Sessions that wait for a paused signer would lower it for every other tree. |
| Serve the newest waiting session first | Attempts also queue inside the tree, and nothing would be rejected early. |
| A separate limit for short calls, which follows their expiries | It changes nothing for timeouts of 1 s or more. |

## Measurements

`nestsig bench --rate 14000 --duration-s 8 --timeout-ms T` on `large.toml`, with the service on 20 threads. Three
alternating runs of `a1172f7` and `784d724`, in sessions per second that were signed in time:

| Timeout | Before | After |
|---|---|---|
| 500 ms | 82, 73, 132 | 3,756, 3,492, 3,697 |
| 250 ms | 58, 42, 43 | 3,873, 3,883, 3,962 |

Before, no session was signed after the first second. Now most of the first second is still lost. On three contended
cores, the minimum limit of 256 was too high for 250 ms.
