# What a secret key must trust

## Problem

The argument for promise 2 took about 2,200 lines, mixed with timers and job scheduling. The key shared a process
with 37,700 of our lines and with RocksDB. Only a comment kept a partial signature from leaving before its witness's
acknowledgement.

## Options

| Option | Outcome |
|---|---|
| Move the whole signer state machine into a crate | Rejected: it brings clocks, links and quotas into the argument. |
| A core that owns the nonce table and looks nonces up by ID | Rejected: groups share that table, which promise 5 relies on. |
| A core that hands out owned values: a `Nonce` that signing consumes, an unreadable batch, a chain that releases it | Chosen. The table, queues and failover can then lose or misroute a nonce, but cannot reuse one. |

Lines at `64cc05b`, with comments and without tests:

| Trusted for | Code | Lines |
|---|---|---|
| Promise 2 | `nestsig-signer-core` 608, the witness 281 | 889 |
| The arithmetic | `nestsig-musig` and `nestsig-curve`, with the parts for other roles | 6,084 |
| Policy and scheduling | The signer's state machine 1,776, `nestsig-signer` 690 | 2,466 |
| Not reading the key's memory | All of our code that the binary is built from, without the coordinator, group and fan-out | about 20,200 |

`cargo tree -e normal,no-proc-macro` lists 219 crates for `nestsig-signer` and 294 for `nestsig`.

Most of the remaining dependencies come from TLS, gRPC and age. The coordinator's and the group's state machines are
still compiled as part of `nestsig-node`, but nothing in the binary calls them.

## Self-verification

It costs [6 to 8 µs per signature](hints-and-self-verification.md#each-change-by-itself) without IFMA, about 9% of a session.
The core verifies each batch as one random linear combination, and returns no batch if that fails. Keeping the public
nonce and digest for it raises the core's state per nonce from 56 to about 190 bytes, besides the 32 locked ones.

## The key in freed memory

`age::decrypt` grows its output buffer, which left 24 of the key's 32 bytes on the heap. The first fix
decrypted into a buffer that never grows. Its test passed, but a scan of release builds still found the 24 bytes in 5
of 10 starts: age also shrinks an internal buffer from 48 to 32 bytes, and in the test, later allocations had reused that
block. An allocator that zeroizes on release would cost every session. The key is now decrypted in a child process, which
also keeps the passphrase out of the signer, and the test scans before the first request.

## Stopping all replicas

With one of two replicas frozen, 76% of sessions were signed.

| Option | Outcome |
|---|---|
| A frozen replica tells its parents, which then avoid the whole child | Rejected: an owner freezes when it distrusts those parents. |
| Freeze at the witnesses | Rejected: replicas have disjoint witnesses, and it would lose reservations. |
| Replicas gossip the setting | Rejected: permanent links between processes that should fail independently. |
| One command that reaches each replica under the signer's own identity | Chosen. It cannot lift a freeze, so a stolen TLS key gains nothing but an outage. |

That command first trusted the descriptor's addresses, and exited with 0 while the replica whose configuration it
was given kept signing. Adding that replica's `listen` address is not enough: behind a container's port mapping it
is unreachable, and with a copied configuration it is another replica. The evidence is now the marker file, which
only that replica writes beside that configuration, with new contents each time.

`cordon` uses the same links and files. They moved from the signer's state machine into the driver, so groups
needed no second copy.

## Parents of one group

A group's children see one parent, so its parents shared one namespace of attempt IDs and one quota. Rewriting attempt
IDs per parent fails, because failure reports are bound to them; an ID now belongs to the first parent that uses it.
A quota at the group fails too, because the group does not know its share at each child. The signers divide each
parent's guarantee among its trees instead, which works at any depth because a tree names its parent.

## A slow approver

`benchmarks/run.py tail-approver --rate 100 --duration-s 8` puts 10 ms on each link and gives all 30 leaves a gRPC approver
that answers 1% of its calls 250 ms late. On a shared 32-core machine at a load average of 57 to 114, three alternating
pairs gave a p99 of 99, 123 and 73 ms without the fault and 112, 90 and 78 ms with it, at 1.02 attempts per session.

At 500 sessions/s that machine was overloaded even without the fault. Every reply is then overdue, so a bound per request
alone lets repeats triple the approver's load. They now also have a budget of one per four requests.
