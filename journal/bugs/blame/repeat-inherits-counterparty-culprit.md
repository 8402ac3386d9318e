# A call with a valid counterparty part blamed the counterparty

**Found by** a model tester (core).

**Scripts** `repeat_inherits_counterparty_culprit`.

**Symptom** A call waited behind one with the same ID and a wrong `counterparty_partial_signature`, and then timed out on a slow store. Its
`outcome_unknown` had the culprit `invalid_counterparty_partial_signature`. 8f30687 has it too.

**Cause** Waiting calls inherited every culprit of an unrecorded error, although their requests may differ.

**Fix** They inherit none that concerns only the request: that one, and `refused`.

**Cost** None.

**Tests** The scenario. No test covers `refused`.
