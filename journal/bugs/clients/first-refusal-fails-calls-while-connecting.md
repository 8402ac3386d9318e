# One coordinator's refusal failed a new client's calls

**Found by** a model tester, area clients.

**Scripts** `first_refusal_fails_calls_while_connecting`.

**Symptom** A client that two of three coordinators authorize got `unauthorized` if the third answered first.

**Cause** "Not yet connected" was stored as a failure to connect.

**Fix** `Connecting` is a state of its own. A refusal ends calls early only once every coordinator has failed.

**Cost** With one refusing and one silent coordinator, the first call's `unauthorized` comes at its deadline.

**Tests** `refusal_fails_calls_only_after_every_coordinator_has_failed`.
