# `nonce watch` hid a TLS error

**Found by** a model tester (the fixes to reloads, audit logs and the runbook).

**Scripts** `nonce_watch_hides_tls_error`.

**Symptom** With the wrong CA it printed nothing and never exited.

**Cause** Commands leave connection errors to their calls' timeouts, and a watch has none.

**Fix** `nonce watch` connects first, and fails if no coordinator is reachable.

**Cost** A watch that starts during an outage of all coordinators exits with 1. A running one still waits.

**Tests** The scenario.
