# When a signer leaves its witness

## Problem

A paused witness stalls every session of its signers, and sessions have 2 s. But leaving a witness erases
all nonces, including reserved ones, and each lost reservation makes a channel reconnect. A timeout must
therefore be short and almost never wrong.

## Options

- **A plain timeout** was rejected without building it. It fires wrongly when the signer itself was paused, and
  it erases nonces even when no other witness could take over.
- **Register first, erase second** was built. At the timeout the signer only asks the other witnesses for a
  token. It switches if one answers while the acknowledgement is still missing, and decides after
  reading all inputs that are ready.
- **Resume** was added for closed links. Resending the pending extensions conflicts whenever only the
  reply was lost. The signer asks for the head instead, and continues if it computed that head itself.

## Measurements

Custody topology, 500 sessions/s for 3 s, no reserved nonces, dev profile, on a shared 32-core machine at a load
average of 90. The fault hits the witness that most signers use. Three runs each; no session failed.

| Fault | Slowest session, ms | Incarnations ended |
|---|---|---|
| None | 91, 79, 64 | 0, 0, 0 |
| Witness killed | 76, 84, 65 | 7, 10, 10 |
| Witness paused for 1 s | 744, 815, 810 | 10, 10, 10 |
| One signer paused for 1 s | 1,030, 1,014, 1,091 | 0, 0, 0 |

## A wrong guess

The 800 ms looked like the adaptive timeout at its 750 ms cap. The signers' logs in three more runs showed
failover 250 to 270 ms after the pause, with slowest sessions of 500, 490 and 710 ms. The rest is recovery:
every attempt in progress needs a sealed failure, and every pool starts empty. The shares of those two were not
separated. [failure-reports.md](failure-reports.md) has the cost of sealing.

## Backpressure during the wait

With reserved nonces the wait is 750 ms. Signers kept issuing nonces during it, so at 4,500 calls/s each had about
3,400 requests to fail, with a sealed report at every level. X25519 then took about a fifth of 16 cores in a profile,
and throughput stayed below the offered rate for 0.7 s. The coordinator took that for overload.

Single runs of `nestsig-faults run --topology topologies/custody.toml --rate 4000 --seed 32 --duration-s 100
--fault-interval-ms 1000`, on 16 threads except the first row:

| Design | `sign` calls rejected | Note |
|---|---|---|
| Before, 32 threads | 3,962 | |
| Admission tolerates a long queue for 1 s, and admits 1.25 s of calls | 4,228 | Reservations completed during the stall, so that second had passed by its end. |
| Also: only slow windows count, and a stalled signer withdraws its pooled nonces | 0 | A real overload of 3x then reached a latency of 3 s in the unit test. |
| The same, but a queue is long only above the 1.25 s allowance (`13bdfcb`) | 0 | See below. |
| No allowance and no added tolerance: only the withdrawal, and only slow windows count | 0 | Chosen. |

The allowance made real overload worse. When 6,500 sessions/s on three coordinators rose to 11,500, 827 sessions
failed, against none before and none with the chosen design. In a reviewer's model of the limiter it could also
prevent recovery: expired sessions kept the queue below the allowance, so nothing was ever rejected.

Two earlier changes to admission had treated the symptom. In three alternating runs of `a1172f7` and `784d724` on 32 threads,
killing a witness under `nestsig bench --rate 4500` cost 1.14 to 1.15 attempts per session before, and 1.01 to 1.03
after. The slowest session went from 0.98 to 1.09 s to 0.86 to 0.88 s. Sessions that had waited for an unavailable subtree also did not count as
completions, so the limiter underestimated capacity while they drained.

## One incarnation per witness

The design above lost every reservation to a pause of 750 ms. It also hid one rollback in three: the restored signer's
links were closed, so it failed over before its old witness could report another head.

The first plan was a list of retired incarnations beside the active one. That list has no bound when witnesses pause in
turn. Registering once at every witness, and only moving the *active* mark, is bounded and removed three rules: the longer
failover timeout with reservations, the 10 s acknowledgement timeout and the registration retry. It also detects a
rollback whose original signed only through a witness that was inactive in the snapshot.

Keeping a chain is safe because erasure never provided the safety; the compare-and-swap does. The simulator restores and clones signers
with reservations in two incarnations, and finds a planted bug that skips the inactive witness.

The signer's conflict counter is itself rolled back, so two restores between scrapes could cancel out. On a mismatch the
signer therefore sends an extension that cannot succeed, and the witness counts the conflict too.

## A failover at peak load

Pausing one witness at a high rate stalled its signers for 250 ms. Every request of that time then got a sealed report at
every level, which took more CPU time than signing it. Two changes remove that:

- The signer asks its other witnesses after 50 ms, and changes when one answers first. It still withdraws its nonces only after
  250 ms if none answers, since nothing would be gained.
- A lost pooled nonce gets a [blank report](failure-reports.md#blank-reports).

The 30-signer tree ran on 16 cores while other work used the other 16, and a witness was paused for 1.2 to 2 s. *Slow* counts the
intervals of 250 ms whose p99 is above twice the usual one.

| Load | Build | Rejected | Worst p99, ms | Slow for, s |
|---|---|---|---|---|
| 6,000/s | `972cbe9` | 786, 1,102 | unsigned; 1,341 and 1,321 | 2.75, 2.75 |
| | Both changes, 200 sealed reports per second | 0, 0 | 308, 436 | 0.75, 1.0 |
| 3,600/s, replicated | The same | 0, 0, 0 | 179, 580, 529 | 0.5, 1.25, 1.0 |
| | **20 sealed reports per second** | 0, 0, 0 | 304, 126, 124 | 0.5, 0.5, 0.25 |

Both builds of each pair also differ in other commits, so no row isolates one change. The logs show most signers changing
55 ms after the pause. The rest is the backlog, and signers whose peak round trip was long: each later change withdraws the pools
above it again.

## What remains

A planned restart of a witness still loses its signers' reservations. Handing a chain to another witness would
need both witnesses to agree that the old chain has ended. Cordons bound the cost instead.
