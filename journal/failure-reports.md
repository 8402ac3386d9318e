# The cost of dummy slots

## Problem

A report has eight slots, of which a leaf fills seven with dummies. A parent that can count dummies learns the
depth of the failure. After a restart or a witness failover every attempt in progress fails at once, so a report must
also be cheap.

## Options

The table gives the time for seven dummies as a multiple of one sealed slot in the same run, from three alternating
runs. A sealed slot took 92 to 160 µs on a machine at a load average of 70.

| Dummy | Cost | Result |
|---|---|---|
| Random bytes | about 0 | Distinguishable: only 1 in 32 starts with a point of the prime-order subgroup. |
| A reused dummy | 0 | Distinguishable by repetition. |
| A real HPKE message | 7, by definition | Not built. |
| A new public key by `k*G`, then random bytes | 1.74, 1.11, 1.05 | The first version. |
| A decompressed random point times the cofactor, then random bytes | 0.80, 0.81, 0.66 | Chosen. |

`nestsig conformance` applies the subgroup test to a vendor's dummies.

## Blank reports

A report costs about as much as five partial signatures. In an overload with reserved nonces, sealing one for every expired
request took 80% of the CPU time, from a queue without a bound.

| Option | Result |
|---|---|
| One report for all requests with one cause | Not built. A report is bound to its attempt, and repeated slots would show a parent which ones a child wrote. |
| A budget for all reports | Not built. With a frozen or late leaf, most sessions would no longer name its path. |
| Sealing at idle priority | Not built. A starved background job returns to normal priority, so the bound fails exactly in an overload. |
| **By cause** | Chosen; see below. |

- An expired request gets no reply. The check is at the start of its job, so jobs receive their start time.
- A fault on one path is always sealed. That takes at most one report per level, which is less than the attempt costs.
- A lost pooled nonce and a full quota occur at many nodes at once. They are sealed 20 and 200 times per second. Beyond that, a lost nonce gets
  a report of zeros, which only says "retry", and a full quota gets no reply. A group never wraps a blank report, since zeros behind a sealed
  slot would reveal it.

A progress query is answered from the ring of sent replies that `Repeat` already had, so a dropped request can never look like a withheld
reply. The first version kept a set of unanswered requests, which would have answered `Live` for each dropped one.

## Also decided

- Sealing runs in at most four jobs of eight reports, so a burst of failures cannot queue ahead of healthy requests.
- The ephemeral key is derived from the seed, the attempt and the plaintext. A rolled-back node repeats its seed, and
  would otherwise encrypt two findings under one key and nonce.
