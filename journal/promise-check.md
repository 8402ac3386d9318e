# The second promise check

A model that had written none of the service reviewed the relaxed tests, compared the documented limits
and defaults with the code, and probed running clusters. All runs used the dev profile on 2 or 8 cores of
a machine with a load average of 35 to 55 and a shared disk. Its own fixes had no further review.

## Relaxed tests

| Change | Verdict |
|---|---|
| The killed-leaf and paused-leaf tests tried 20 sessions | It hid fault 1. They require the first session again, with a 10 s timeout (originally 5 s). |
| A running job counts as a scheduled `advance` | Sound, now only for signers |
| A copied signer may be blamed for `invalid_context` | Sound, now only with a reserved nonce |
| Link eviction after an abandoning parent | Sound, now only below the affected node |
| The padding check skipped groups | Too broad. It now skips only the forwarded slots of a dishonest node's ancestors. |
| The nonce check skipped a reused request ID | Too broad. Such an ID may now get at most one signature per distinct nonce. |
| `Consumption::Lost` | The checker became stricter. Stored format 1 changed without a new version, before any release. |
| `nonce_lost` during a coordinator's fault | Documented behavior. The fault must now overlap the session itself. |

## Faults fixed

Each has a deterministic test that fails with its fix disabled.

1. **Margins were fixed**, so no `timeout_ms` could cover a slow sync or a descheduled group. They now
   grow with timeouts above 2 s.
2. **Held calls blamed healthy subtrees** after a coordinator's restart. The guess was that links were
   not yet open, but failures continued for over half a second, while the burst drained through idle-sized
   pools. Timeouts during warm-up now record nothing and answer `outcome_unknown`. With four 2 s outages
   at 500 sessions/s on two cores, two alternating pairs of runs recorded over 1,000 such failures each
   before, and none after.
3. **Both clients gave up on an early `outcome_unknown`.** A slow election fails the calls of all
   coordinators, and one call returned after 19 ms of its 60 s. They now hold and repeat it.
4. **A quarantine outlasted its fault.** If the other replica turned corrupt within 2 s, sessions failed
   although one replica was correct. Quarantining the last replica now probes the others once.

Faults 3 and 4 each made `run_with_replicas_violates_no_promise` fail once.

## Probes

| Probe | Result |
|---|---|
| A paused leaf at depth 4, `timeout_ms` 100 to 4,000 | 18 of 18 failed in time with the full path |
| A killed leaf, 100 to 2,000 | The full path in 5 of 5; one at 100 ms was `outcome_unknown` |
| Two leaves down | One is named. One that returned after over half of the timeout is still named. |
| A leaf or group restarted after 1.2 s | Signed |
| A request right after `clear` on a corrupt leaf | Fails until the quarantine ends, at most 2 s |
| One ID on three coordinators: equal, conflicting, and racing a deadline | One outcome in each of 72 cases |
| A repeat with a shorter timeout than its running session | `outcome_unknown`, now documented |
| The Python client, with each coordinator paused and killed | All signed within 0.6 s |
| No quorum | `outcome_unknown`, then `overloaded` |
| 45 boundary and malformed HTTP requests, the curl example, CLI commands, metric names | As documented |

Not run here: the demo scripts, systemd units, PostgreSQL, fuzzing, partitions and power loss.

## Fault runs

`custody.toml` at 500 sessions/s with seed 1. No run violated promise 1, 2, 3 or 5, or blamed a wrong node.

| Code | Stores | Replicas | Sessions | Faults | `deadline` | `availability` |
|---|---|---|---|---|---|---|
| Fixes 1 to 3 | Shared disk | No | 43,917 | 27 | **18** | **101** |
| | | Yes | 45,055 | 138 | 0 | **672** |
| | tmpfs | No | 43,936 | 27 | 0 | 0 |
| | | Yes | 45,076 | 141 | 0 | 0 |
| All fixes, c873211 | Shared disk | No | 21,482 | 12 | **7** | **150** |
| | | Yes | 22,499 | 67 | 0 | 0 |

In the replicated episode, writes stalled while reads continued. That and the tmpfs runs point to syncs
of the shared disk, which were not measured directly. A tmpfs run says nothing about a real disk's latency.

Both disk runs without replicas had an episode at the same point: the first failures after a leaf's
kill, which follow 1.85 s without writes. A cause in the service is therefore not excluded. A separate
append with `fdatasync` took up to 326 ms over 10 s (median 8 ms), and up to 46 ms in four tries after
an idle period.

Simulator seeds 0 to 999 pass at c873211.

## Open

- A commit slower than the 150 ms recording margin makes a failure late or `outcome_unknown`. A soak of
  1443d48 had four failures that were 2 to 33 ms late, each with a reserved nonce and a paused, correctly
  named node. Three overlapped a coordinator's recovery from an empty disk.
- A resumed store member can exceed h2's limit of 20 reset streams, which costs a reconnection.
