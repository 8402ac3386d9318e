# Contradictions between the documents

A model that listed the promises of `8f30687` found twelve pairs of statements that disagreed. The rule was to make the product keep the
stronger one, unless the design rules that out.

| Subject | Outcome |
|---|---|
| A late session fails, or stays open | It is named and stays open. Timing is no evidence of a fault. The counterparty call is an opt-in exception to promise 1. |
| Rejection only after waiting | Memory limits, a shutdown and a missing store must reject at once. The architecture page now says so. |
| A late or refused reserved nonce | Fixed: a check precedes the claim, and a refusal there consumes nothing. |
| Causes of `nonce_lost` | The schema's comments named only a restart, and now agree with the manual. |
| An approver's error, and `quota_exceeded` | The error is temporary, and the schema says so. A full quota is retried only for pooled nonces. |
| `expired` and kept records | A kept record is returned. A deleted reservation is `not_found` to a session, and `expired` to the nonce calls. |
| Empty stores and the number of members | An empty member copies the records. Stores have 1 to 9 members. |
| A new audit key voids bookmarks | Fixed: only `store recover` does. |
| A coordinator's restart loses no reservation | True of SIGTERM without another fault: 121 restarts under load lost none. SIGKILL lost the attempts that were already sent, until signers and groups [kept their replies](bugs/reservations/killed-coordinator-loses-sent-attempts.md). |
| The audit log lists every ID | Fixed: a line precedes its answer. |
| New layouts need a new version | Only changed layouts get one. Versions that were released cannot be raised afterwards. |
| A moved witness loses reservations | [Fixed](bugs/reservations/moved-witness-loses-reservations.md). |
