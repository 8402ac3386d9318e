# The manual's examples conflicted with each other

**Found by** a model tester, area reloads.

**Scripts** `documented_examples_conflict`.

**Symptom** After the README's example, four others answered `conflict`.

**Cause** They used the session ID `payment-1` for different requests.

**Fix** Each example has its own ID.

**Cost** None.

**Tests** The scenario, which runs the examples as written.
