# `psbt sign` stopped at a hidden rate limit

**Found by** a model tester, area clients.

**Scripts** `psbt_stops_at_rate_limit_below_own_auditor`.

**Symptom** Below a group with its own auditor, a transaction with more inputs than the signer's rate was never signed.

**Cause** The command continued only after the reason `rate_limited`, which that group reports as `undisclosed`.

**Fix** It repeats every `outcome_unknown` under the same ID in a smaller round, as the API asks of any caller. It also warns
when a summary cannot describe an input's sighash type, which left `policy_data` out silently.

**Cost** With a subtree that stays late, the command fails after five rounds instead of one.

**Tests** The scenario.
