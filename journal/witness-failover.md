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

## What remains

A planned restart of a witness still loses its signers' reservations. Handing a chain to another witness would
need both witnesses to agree that the old chain has ended.
