# What was taken from the branch that CI refused

That branch followed `8f30687`, and was mostly speed work and a rewrite of the coordinator's tasks. Only its fixes and tests are taken.

| It fixed or revealed | Outcome |
|---|---|
| A session failed although each signer had a working replica. This is why CI refused it. | The bug is in `8f30687` too, and is [fixed](bugs/blame/corrupt-replica-fails-session-with-repaired-sibling.md). |
| A stall after a coordinator's pause counted as overload. | See [its entry](bugs/blame/stall-rejects-calls-after-pause.md). |
| A soak named a healthy leaf while a replica of its group was paused. | See [its entry](bugs/blame/paused-group-blames-healthy-child.md). |
| A blocked write to the audit log left a signer `late` instead of `unavailable`. | See [its entry](bugs/reservations/failing-audit-log-loses-every-reservation.md). |
| A reload could not add or remove a parent that has its group's name. | See [its entry](bugs/access/parent-with-name-of-group.md). |
| No test opened the stores and backups of `972cbe9`. | Its fixtures and tests are taken. |
| The fault harness counted deliberately expired IDs in its p99. | Taken. |
| A sweep of waiting calls woke no task. | Only its rewritten tasks had this bug. |
| A soak on 8 cores with a load average of 25 to 35 had 18,891 violations of `availability`. | Unexplained: its logs were not kept. |

Left out: the batch record, asynchronous tasks, vector hashes, the longer heartbeat allowance, and the shorter manual.
