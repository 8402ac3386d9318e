# Gathering batches at a child

## Problem

A batch costs 12 to 20 ms of CPU time over the 30-signer tree, whatever its size. Three coordinators form three streams of batches, and each held
request or hedge travels down the tree as a batch of its own.

## Options

| Option | Result |
|---|---|
| A shortest interval between a node's batches | Not built. It adds half of that interval at every level where streams meet. |
| Waiting up to 2 ms for the other parents, whose timers are independent | CPU 4.53 and 3.99 ms per session against 4.47 and 4.40 in two pairs at 3,000/s. |
| **The same, with coordinators that release batches at equal wall-clock times** | Chosen. A node starts as soon as every awaited parent has delivered. |

A batch under a sixth of the mean size also waits for the next one, while batches arrive at least every 25 ms. No request waits for more than 1/32 of its timeout.

## Measurements

The method is that of [link costs](link-costs.md). Ratios are CPU time per session without the rule, over that with it.

| Rule | Load | Ratio (quartiles) | Batch size at a signer, without and with | p99, ms |
|---|---|---|---|---|
| Other parents | Replicated, delayed replies, 4,000/s on three coordinators | 1.079 (1.031 to 1.201) | 14.7, 21.9 | 41, 31 |
| Stragglers | Held requests, 3,000/s | 1.019 (0.977 to 1.087) | 21.5, 24.4 | 39, 40 |

Aligned batches often arrive within one step anyway, so the first row understates what alignment and waiting gain together.

## A wrong guess

At first a parent was awaited for 25 ms after any batch of two requests. With calls on one coordinator, p50 rose from 10.2 to 12.4 ms. `/timeline` showed why:
another coordinator sent a few calls now and then, and every batch waited the full 2 ms for it. A parent is now awaited only while its
recent batches predict a sixth of the next one.
