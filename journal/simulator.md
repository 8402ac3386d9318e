# The seeded simulator

## Problem

The promises depend on orderings that real processes rarely produce: a cancellation that overtakes
its request, a stale read just after an erasure, a rollback between a job and its acknowledgement.
The nodes are sans-IO, so one thread can own every ordering.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Copying a signer | Replay a prefix of its inputs from its seed | `Clone` would make secret nonces cloneable in production. |
| Planted bugs, dishonest nodes | Rewrite the frames and store operations of a correct machine | A cargo feature would put "skip the witness" into the signer's source. |
| The store | A model of the weakest behavior that the trait allows | openraft needs an async runtime, and has its own seeded test. |
| Lost and reordered frames | Inject them, but reopen the link before requiring progress | Links are TCP streams, so retransmission would be dead code. |
| Fault mix | A random subset of the kinds per seed | With all kinds in every run, a crash would excuse nearly every leaked reservation. |
| Leaks | Exact equality of a child's nonces with its parents' pools | An upper bound would have missed bugs 8 and 9. |
| The cost of a job | Charge the records that it leads to, and queue later jobs behind them | Measured CPU time would not replay. A cost per input would make dropping an expired request gain nothing. |
| Timeouts under overlapping faults | Compare each with the history of faults in its subtree and on its links | Exact expectations exist only for single faults. |
| Fuzzing the machines | Edit valid frames inside the simulator | Random frames do not get past the 16-byte nonce ID. The cost is speed: 41 runs/s. |

## Bugs found

No run reused a nonce or returned a wrong signature. Seeds refer to the code before each fix.

| | Found by | Bug | Fix |
|---|---|---|---|
| 1 | Seed 1 | A repeat returned a signature after its erasure was confirmed, from a stale local read or by joining a lookup in flight. | A result is confirmed by a linearizable read. |
| 2 | Seed 4 | A cancellation was lost with its link, leaving a reserved nonce forever. | It is repeated on reconnection until a later reply confirms it. |
| 3 | Seed 5917 | A reservation request on a dying link arrived after its cancellation on the new one. | A child remembers recent cancellations. |
| 4 | Scenario | Two coordinators ran one session and raced for its reserved nonce. The loser recorded `nonce_lost`. | The later run waits up to 250 ms for the record. |
| 5 | Seed 1360 | Two signers left a partitioned witness 128 ms apart. Each failed 8 hedges, which used all 16 attempts. | Retries have 16 further attempts. |
| 6 | Seed 1881 | All 8 hedges reached a paused replica before its parent withdrew it. | Hedging continues every 200 ms. |
| 7 | Seed 9515 | Replacing withdrawn nonces counted as demand, so each notice enlarged the pools. | Only signing requests are demand. |
| 8 | Seed 35 | Stale nonces stayed once the pool was full. | Trimming releases them. |
| 9 | Seed 1490 | A probe's aggregate held a nonce that was already withdrawn. | The group repeats the round. |
| 10 | Scenario | With a leaf down, its sibling's pool filled the sibling's quota, and the probe blamed the sibling. | A probe asks only children with empty pools. |
| 11 | Scenario | One parent of a group used up the group's share at a signer, and starved the other parents. | The group closes a link that holds half its quota. |
| 12 | Seed 62 | A session that ran out of time before any attempt was recorded as failed without a culprit. | It records nothing, and answers `outcome_unknown`. |
| 13 | Seed 33 | `nonce_lost` for a removed replica was not recorded and named nobody. | It is an ordinary recorded failure. |
| 14 | Seed 16 | A wrong reply type in round 2 was blamed as `invalid_nonce`. | The round decides the reason. |
| 15 | Seed 936 | A request with no time left made `advance` return an expired timeout. | Rounds start before timers fire. |
| 16 | Seed 8813 | A replica's first reply ended a 1.8 s partition and became its median, which disabled hedging. | The first median and the hedge threshold are capped. |
| 17 | Seed 897 | In the fix for 2, a query of a disconnected replica confirmed its cancellations. | Only a real reply does. |
| 18 | Seed 6090 | The fix for 13 recorded `nonce_lost` for a nonce that another session had consumed. | The loss goes through the consumption record. |

Reading the code found one more: a link that was down for a moment, as after a coordinator's restart,
destroyed a reserved nonce. The request now waits up to 250 ms for the link.

Bug 7 in numbers: with a leaf that sends a notice per signature for 0.5 s at 100 sessions/s, its
sibling held 812 nonces instead of 86, and the leaf generated 26,593 in the whole scenario. After the
fix these are 150 and 5,112. A burst of about 650 sessions after idling takes 8 ms either way.

## Wrong guesses

- The scheduling checker first required that a second `advance` set no earlier timer. A signer leaves
  a partial refill to the `advance` after its running job, which is correct, so a running job now
  counts as a scheduled `advance`. A second `advance` must still produce no output.
- The blame checker treated a rolled-back signer as correct. A copy can hold another nonce under an ID
  that the original issued, and then refuses with `invalid_context` (seed 3930). That names the right node.
- The fix for bug 11 closed the links of correct parents in 2 of 4,000 seeds. Its threshold was not
  the cause: those parents really held half the quota, because of bug 7.

## Results

Seeds 0 to 9999 first found bugs 16 to 18. At commit b228528 all of them pass: 3,671,494 answers and
116,626 faults, among them 6,373 rollbacks and clones, in 49 CPU minutes (dev profile).

The fuzz targets found no bug in the product. With AddressSanitizer, 120 s gave 2.4 million runs of
`link_records`, 2.5 million of `stored_records`, 74,000 of `topology` and 33,000 of `failure_report`;
240 s gave 10,000 of `machines`.

## Not fixed

A coordinator or group that stops between reserving a nonce and recording or cancelling it leaves that
nonce at the signers until they restart. The quota bounds the total. Removing them needs a
reconciliation of each signer's reservations with the store.

## With capacity and the strict blame checker

Larger runs do not pass yet: 21 of 2,000 seeds failed at 70364b8, and 38 of 2,000 at f12af6e. In 57 of those, a timeout
named a healthy subtree. Smaller runs of later commits failed 1 of 400 and 1 of 100, each by blaming an overloaded node.
