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
