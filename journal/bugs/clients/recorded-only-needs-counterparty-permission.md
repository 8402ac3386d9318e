# A reader could not verify a session with a `nonce_id`

**Found by** a model tester (clients).

**Scripts** `recorded_only_needs_counterparty_permission`.

**Symptom** A client with only `get-session` and `read_records_of` always got `outcome_unknown` from `--recorded-only` with a `nonce_id`. `8f30687`
returned the record.

**Cause** The lookup also queries the reservation, which takes the permission to sign, and it reported every error of that query as `outcome_unknown`.

**Fix** `unauthorized` counts like `expired`: the coordinator has already compared `nonce_id` through the request's digest. A dishonest one could skip
the second comparison before, by answering `expired`. Rejected: allowing `GetNonce` with `get-session`, which widens existing permissions.

**Cost** None.

**Tests** The scenario.
