# A backlog in the client starved its replies

**Found by** a run on 60 machines: one `nestsig bench` got no signature for 17 s at 60,000 sessions/s, while the coordinators signed 31,000/s.

**Symptom** A client that fell 2.5 s behind stayed there. Every reply arrived after its call had expired as `outcome_unknown`.

**Cause** The first guess, the scan of all pending calls at each tick, was one part: about a sixth of the process's samples in the reproduction below.
The driver also took one batch of replies for each 512 new calls, and up to 65,000 new calls before the streams' tasks could run. Calls thus spent
their time in the streams' buffers, and each was repeated at half of its timeout, which doubled the work.

**Fix** A schedule lists the calls that are due or can be repeated, and only a change in the coordinators' health scans all. The driver handles all received
replies before new calls or a tick, and yields after each 512 calls. `nestsig bench` uses four threads above 30,000 sessions/s.

One run each of 14 s at 60,000/s on two signers. The load generator had one thread and a quarter of a core, less than it needs, and was paused for 3 s.

| Version | Signed, thousands | Seconds of the schedule with under 1,000 signed | Expired in the client, thousands |
|---|---|---|---|
| `577afc1a` | 148 | 11 | 690 |
| The schedule, and replies first | 326 | 1 | 509 |
| Also the yield | 486 | 2 | 25 |

In the last run, the service on 11 cores rejected the rest of the backlog, which arrived in bursts.

**Cost** None measured: the client's thread took 5.5 µs per session before and 5.6 after, without a backlog.

**Tests** `ticks_visit_each_unanswered_call_a_bounded_number_of_times`, `backlog_of_submissions_starves_neither_the_stream_nor_its_replies`.
