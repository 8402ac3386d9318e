# One suite for the testers' scripts

Model testers had written 180 scripts, each of which shows a bug on real processes, with eleven overlapping support modules. They became [`tests/scenarios`](../tests/scenarios/README.md)
by a mechanical conversion, with one library.

| Problem | Choice |
|---|---|
| A script exited with 1 both for its bug and for a failed set-up. | Two exceptions. The mark accepts only `PromiseViolationError`. |
| Scripts fork, mount, leave threads behind and signal process IDs, which a busy machine reuses within a minute. | One process per test, in new PID, network and mount namespaces. This needs root. |
| A starved cluster misses deadlines. | Four cores per pytest-xdist worker. |
| One failure among 200 timed tests fails CI. | No retries, since they would hide races in the product. An open race has a non-strict mark. |

The first run against `8f30687` exposed two errors of the conversion: two pairs of helpers had one name and different behaviour. Seven tests then failed in their set-up, which
a plain expected-failure mark would have hidden, and one passed. Two more passed only at a load average of 80, where a distant link is no longer the slowest.
