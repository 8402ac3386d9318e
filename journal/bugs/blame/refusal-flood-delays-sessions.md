# A flood of refused reservations delays ordinary sessions

**Found by** a model tester (reservations), as a lead.

**Scripts** `refusal_flood_delays_sessions`. The measurements have four clients that repeat batches of 1,000 reservations at a full quota, beside 500 sessions/s, with all processes on four busy cores.

**Symptom** In release builds, the sessions' median latency rose from 10 to 240 ms. In one of the tester's runs, 434 of 3,577 were rejected. With a timeout of 200 ms, a debug build signed about 50 of 1,000.

**Cause** A regression of [answering every refusal](../reservations/refused-reservations-are-late.md). Each costs every signer up to two sealed reports, and the flow's window grows until sealing takes the signers' CPU time.
Windows bound a flow's queue, and not its part of that time: before the regression, a flood of successful reservations already raised the median to 131 ms.
It was seen only where the processes share their cores. In the simulator each has its own, and a flood beyond the signers' capacity leaves the median below 50 ms and rejects no session.

**Fix** The calls of one client and tree share a refusal. After one, the coordinator sends a single call as a probe, 20 ms later. Its refusal answers every call that had arrived before its first round,
so a reservation that follows a release never gets an older refusal. A success starts two more calls, and any other result, or a quarter of a call's time, starts all. Nothing is rejected.

On four cores with `custody.toml`, in three alternating runs of 4 s, the sessions' median was 647 to 720 ms before and 27 to 31 ms after, against 7 to 10 without a flood. The flood got over 300,000 refusals
per run instead of under 8,000, and answering them is the remaining load.

A first attempt let the coordinator start only 500 calls/s of a flow whose latest round a child had refused, while that child also signed. It cut the refusals to about 6,000 in 9 s, but failed in two ways:

- It rejects calls at signers with spare capacity, which the simulator's check of rejections forbids.
- It showed no clear gain. On saturated cores, debug builds had medians of 237 to 1,301 ms with it, 540 to 1,023 ms without it, and 49 to 67 ms without a flood. Both rejected sessions in some runs.
  The flood's clients and its rejected calls still used those cores.

Not tried: pacing the sealing at the signer, whose delayed refusals would again look late; and starting a refusal's job only while no signing job waits, which needs a queue of its own.
The [ranks](../reservations/several-rate-limits-collapse-throughput.md) of checks do not apply: they choose among requests that a limit still admits, and a full quota admits none.
Undoing the earlier fix would again name healthy signers as late.

**Cost** Within a second of a refusal, a reservation waits for up to two probes. A refusal that another auditor's report hides is not shared.

**Tests** The scenario counts the signers' reports, which were 39,990 for 4,000 calls, because the delay showed only on few cores. The simulator's `refusals` has the flood, the release and a stalled probe.
