# `recorded_only` ignored its timeout

**Found by** a model tester, area clients.

**Scripts** `recorded_only_ignores_timeout`.

**Symptom** A lookup ended after 2.5 s, whatever its `timeout_ms`.

**Cause** `look_up_session` built its call with the client's default timeout.

**Fix** It takes the request's timeout first.

**Cost** None.

**Tests** The scenario.
