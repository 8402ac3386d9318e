# `psbt sign` signed one input at a time after an outage

**Found by** a model tester, as a lead.

**Scripts** None.

**Symptom** After one round without a signature, each later round had one session.

**Cause** A round's size only fell, to the number of sessions that a limited round had completed.

**Fix** It doubles after each complete round.

**Cost** Against a lasting limit, a round exceeds it from time to time, which costs its timeout and 1 s. This was not measured.

**Tests** `rounds_shrink_to_a_limit_and_grow_after_an_outage`.
