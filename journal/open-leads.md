# Leads that nobody has reproduced or refuted

Models noted these while reading, loading or testing the fixes since `8f30687`. None has a test.

| Area | Lead |
|---|---|
| Access | Block-level copies of one disk with equal MAC addresses freeze each other. |
| Access | A shared group's replica without an entry forwards any parent's Cancel. A process that also hosts a node of the other parent's tree knows its attempt IDs, and could so end its reservations. |
| Blame | After a replica is removed during an attempt, calls named the ancestor of a slow leaf below it, in 4 of 4 runs. A wait for a pool or window counts against the child that failed last. |
| Blame | Healthy children were named as `late`, unrecorded, after a coordinator's pause, during store faults and during the removal of an address. |
| Blame | A build that only started sealing jobs before its flush had one session of 36 ms, against a limit of 15, in `no_session_fails_when_any_one_process_is_lost`. |
| Blame | Behind a leaf at depth 3 that holds every request for 0.8 s, at 100 sessions/s, a simulated call named the top group as `late`. |
| Checkers | The fault harness accepts `interrupted` after any stop of a coordinator, although nodes now keep their replies. |
| Checkers | While anything is slow, only its overload phase judges a rejection, and a measured backlog can excuse one after a short stall. Any fault of a signer but a freeze explains its `unavailable`. |
| Checkers | Four process tests accept `outcome_unknown` before a recorded verdict without evidence of a slow sync. |
| Checkers | `run_with_paused_witnesses_loses_no_reservation` failed once with an unexplained `interrupted`, at a load average of 100. Its output was not kept, and 60 further runs under load passed. |
| Links | The entries of removed replicas are never freed. |
| Clients | `nonce get` stays on a coordinator that answers `unknown`. `status` drops the view of a coordinator that needs over 1 s. A dead coordinator with an IP address ends the wait for the others' name lookups. |
| Deployment | No unit has run under systemd, and no real hypervisor or CRIU restore was tried. |
| Clients | `bench --channel-updates` keeps a nonce ID that has expired. |
| Overload | At 300 sessions/s with reserved nonces, over a link of 200 ms, with paused coordinators and too few cores, 6 to 78% had no final answer after five calls. Later repeats signed all. |
| Overload | With one signer of 50 sessions/s and 500 simulated reserved sessions/s, 4 of 24 ordinary sessions of another tree were late. `bench --reservations 2500` ended without a history on one busy core. |
| PostgreSQL | Each restart of a coordinator during a standby's outage left about 7 backends waiting. |
| Reservations | Two machines that resume from one memory snapshot share an installation ID. |
| Reservations | During upgrades from `8f30687`, testers' checkers flagged lost completions and culprits that end at an ancestor. Those that were traced came from old coordinators. |
| Reservations | A query may answer `not_found` for an old reservation that it has just found lost. |
| Reservations | At 1 s per write and 20 sessions/s, 25 of 200 were signed within 30 s, and 12 calls named a healthy signer as `late`. |
| Stores | Raft's blocking pool keeps up to 512 threads forever. Coordinators with 20 more threads had [110 to 200 MiB more memory](soak.md#memory). |
| Stores | With all disks full, each lookup of an uncovered ID takes about 1 s and delays others. Coverage on a member that was just rebuilt from a snapshot is untested. |
| Stores | A Raft snapshot sends its chain in one message of at most 64 MiB. Once, signing did not resume in time in `postgres_password_is_reloaded`. |
| Stores | Without the right `record.keys`, a lossy `store recover` discards every unreadable record that an unacknowledged intent lists, also one that an earlier insertion had confirmed. |
| Stores | A conversion of the Raft log never resumes, and that of a large log was not timed. |
| Stores | By reading, the conversion refuses a Raft log with the gap that `21bc6881` can leave behind [a tail of a higher term](raft-higher-term-tail.md). That member must be emptied. |
| Reservations | A pass just before the grace period of an unrecorded reservation ends delays its release by 10 minutes. |
| Replicas | The fix for the reserved sessions that a paused group host [failed](fetch.md) has not run on 60 machines. |
| Replicas | From idle, the first second at 40,000/s has up to four times the later p99. [Filling the pools](shedding.md#a-sudden-load) is the suspect. |
| Simulator | `unequally_slow_devices_share_the_load_with_few_hedges` and `queue_that_both_replicas_share_does_not_divide_the_load_for_long` [miss their limits](soak.md#tests-that-depend-on-their-seed) with two of nine seeds. |
