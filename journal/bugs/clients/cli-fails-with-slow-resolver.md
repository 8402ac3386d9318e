# With a slow resolver, most commands could never succeed

**Found by** a model tester (clients).

**Scripts** `cli_fails_with_slow_resolver`.

**Symptom** While the first of two name servers was down, `status`, `session` and `nonce` answered `overloaded` on every run.
A regression of [counting the connection against the timeout](cli-ignores-timeout-without-coordinator.md).

**Cause** Each lookup took longer than the default timeout of 2 s, and each run is a new process.

**Fix** Without `--timeout-ms`, the timeout starts once one coordinator's name is resolved. Waiting for the whole connection, as 8f30687 did,
would again overrun the timeout whenever a coordinator is paused.

**Cost** Without any name server, such a command fails only after the lookup, within 30 s. A TCP and TLS handshake of over 2 s still fails it.

**Tests** The scenario.
