# Leads that nobody has reproduced or refuted

Models noted these while reading, loading or testing the fixes since `8f30687`. None has a test.

| Area | Lead |
|---|---|
| Bookmarks | Replicas that miss the collection's 1 s are not awaited for one. More than 64 exchanges during a coordinator's pause may reset its links. |
| Bookmarks | After `pg_dump` into a new cluster, old positions' snapshots may cover every record. |
| Stores | A corrupt block in the log of changes makes `backup --base` fail, which the manual's table omits. The scan of cancellations behind a corrupt block has no test. |
| Stores | `nestsig_store_damaged` is tested only on an embedded store. A coordinator that is upgraded beside a full volume may get no audit spool. |
| Reservations | Two machines that resume from one memory snapshot share an installation ID. Devices that announce checks without tags are untested. |
| Reservations | A reload, a reservation and a query within the first second of a partition between two coordinators may record `lost`. |
| Reservations | A repeated `ReserveNonce` did not return its reservation once the tree's name had other children. Each abandoned claim may add 8 to 60 s to every later repeat. |
| Reservations | During upgrades from `8f30687`, testers' checkers flagged lost completions and culprits that end at an ancestor. Those that were traced came from old coordinators. |
| Overload | At 300 sessions/s with reserved nonces, over a link of 200 ms, with paused coordinators and too few cores, 6 to 78% had no final answer after five calls. Later repeats signed all. |
| Blame | Healthy children were named as `late`, unrecorded, after a coordinator's pause, during store faults and during the removal of an address. |
| Blame | A build that only started sealing jobs before its flush had one session of 36 ms, against a limit of 15, in `no_session_fails_when_any_one_process_is_lost`. |
| Access | A replica whose identity changes between a snapshot and a restriction misses the restriction. So may one whose predecessor's clock was ahead, after a witness's restart. |
| Access | Two running replicas with one machine ID, host name, MAC addresses, `listen` address and configuration path freeze each other if their files differ. |
| Overload | While another signer's approver is down, repeated checks can fill a healthy signer's bookings: 212 of 450 sessions named it as `rate_limited` in one layout, and none in another. |
| Stores | With all disks full, each lookup of an uncovered ID takes about 1 s and delays others. Coverage on a member that was just rebuilt from a snapshot is untested. |
| Access | A snapshot that is taken during a signer's shutdown may skip the comparison of its settings. |
| Checkers | The fault harness accepts `interrupted` after any stop of a coordinator, although nodes now keep their replies. No test reaches the culprit of a paused coordinator's expired attempt. |
| Checkers | The simulator does not replay cancellations. While anything is slow, only its overload phase judges a rejection, and a measured backlog can excuse one after a short stall. Any fault of a signer but a freeze explains its `unavailable`. |
| Checkers | Four process tests accept `outcome_unknown` before a recorded verdict without evidence of a slow sync. CI skips the scenarios that need an earlier release. |
| Blame | Behind a leaf at depth 3 that holds every request for 0.8 s, at 100 sessions/s, a simulated call named the top group as `late`. |
| Overload | With 4,000 reserved sessions/s on one core for the whole tree, 308 to 1,373 of 48,000 to 72,000 calls were signed on idle cores, 62 on busy ones, and none in some debug builds. `overload_consumes_reserved_nonces` needs one. |
| Reservations | The tags of an expired status that no peer repeats may block checkpoints until a restart. |
| Access | Two witness processes behind one address may freeze a signer whose predecessor's clock was ahead. A link's `Repeat` may resend a reply after a freeze. A group repeats its kept reply although a leaf has been frozen since. |
| Deployment | No unit has run under systemd, and no real hypervisor or CRIU restore was tried. |
