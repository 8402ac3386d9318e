# `audit open` printed an undocumented reason

**Found by** a model tester (operator's tools).

**Scripts** `audit_open_prints_removed_reason`.

**Symptom** For a late node it printed `deadline_too_short`.

**Cause** It printed the report's internal reason, which a coordinator translates.

**Fix** It prints `late`, as a coordinator does.

**Cost** None.

**Tests** The scenario.
