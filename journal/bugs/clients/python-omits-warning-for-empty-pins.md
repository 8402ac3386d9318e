# Python did not warn about empty pins

**Found by** a model tester, area clients.

**Scripts** `python_omits_warning_for_empty_pins`.

**Symptom** With the `"trees": {}` that `init client` writes, `sign` trusted the coordinator's key without a warning.

**Cause** The warning tested `trees is None`.

**Fix** It tests for no pinned tree. `nonce get` and `nonce release`, which print a funding key, now warn too.

**Cost** None.

**Tests** The scenario.
