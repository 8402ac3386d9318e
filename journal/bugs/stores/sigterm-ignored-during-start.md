# SIGTERM was ignored during start-up

**Found by** a model tester, reports.

**Scripts**: `sigterm_ignored_during_start`.

**Symptom**: A coordinator that waited for an unresponsive PostgreSQL server ignored SIGTERM for 9 s, and then exited with 1.

**Cause**: The signals were installed, but read only after the store had opened.

**Fix**: The open races with SIGTERM and SIGINT. A SIGHUP stays pending.

**Cost**: None.

**Tests**: The scenario `sigterm_ignored_during_start`.
