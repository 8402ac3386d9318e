# What a channel's commitments count

## Problem

At `ceed05a4` the approver counted each decrease of the smaller of our outputs in the two sides' latest commitments. Model testers showed that this failed in both directions:
a node [took later income](bugs/access/income-hides-payments.md) and [a whole balance](bugs/access/splice-into-own-channel-bypasses-limits.md), while
[a peer](bugs/access/incoming-htlcs-exhaust-channel-limit.md) or [a crash](bugs/access/unsent-commitment-blocks-close.md) blocked an honest one. The model test had measured only the initial balance.

`peer_model.rs` now plays both parties of BOLT 2, with crossing commitments, batches, fee changes, unsent commitments, a splice and a close. Its three tests fail on `ceed05a4`.

## Payments

An honest peer forwards an HTLC only after we have signed it in the peer's commitment. A node cannot omit that request, so those commitments are the ledger.
Each counts the larger of its new outgoing HTLCs and the decrease of our balance, against the commitment that was approved before it.
That measure obeys the triangle inequality, so invented versions between two real commitments can only add to the count.

| Option | Verdict |
|---|---|
| Bound how far our side may lag | The node can invent commitments of our side, and income still hides an HTLC. |
| Keep the lowest version of a number | An invented low version before the real one lets a close give the difference away. |
| Refund a failed HTLC | An invented commitment would get the refund, and the peer would claim the real one's HTLC on chain. |
| Do not count our own commitments at all | Safe against a node alone, but a coordinator with the peer could lower them freely. They count what they take beyond the peer's. |

**What no approver can count.** Let an outgoing and an incoming HTLC of one amount be pending. In one history the incoming one fails. In the other it is settled, the outgoing one is
fulfilled, and an identical outgoing one is added, which BOLT 2 allows. Both give the same commitment, byte for byte, and a peer can cause the first for free.
So income is protected from the moment that the peer's commitment adds it to our balance. Before that, a node can also just give the payer another invoice.

## Fees

We cannot decline an incoming HTLC, so its fee does not count. A node that force-closes can burn that fee, up to `max_fee_rate`, as a peer always can. The rest counts at each new maximum, since only one commitment confirms.
A splice compares balances *before* that cost. The first draft subtracted the maximum, which an invented first commitment could raise for free, and then splice out.

Balances below the dust limit are not tracked, so that limit is now bounded: 354 sat by BOLT 2, and at most 10,000.

## Splices

The report proposed to accept an output with the same basepoints as the channel's continuation. But the peer's revocation basepoint appears only in our own commitments, whose signature the peer never sees.
A node that is compromised at the opening, or at the first request for a listed channel, can register its own, and the proposal would have passed its theft.

The peer's funding key is the one parameter that the sighash proves. With the same key, the node cannot spend the new output without the peer. With another, our share counts as funding, once for all fee bumps.

**Cost.** A splice with a peer that rotates its key is refused until the owner raises `daily_funding_limit_sat`. A record holds 35 bytes per pending outgoing HTLC. The state has format 2, to which the first start converts it.
Format 1 has no HTLCs, so those that are pending then count once more.
