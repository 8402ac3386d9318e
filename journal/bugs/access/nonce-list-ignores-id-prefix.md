# `ListNonces` ignored `id_prefix`

**Found by** a model tester (authorization; recorded histories).

**Scripts** `nonce_list_ignores_id_prefix`.

**Symptom** A client that may read another's records listed IDs outside its prefix, and `nonce list` then failed on their queries.

**Cause** The prefix was checked only against the IDs in a request, and in the list of sessions.

**Fix** The API, which alone knows the prefix, removes the other IDs from each page.

**Cost** None.

**Tests** The scenario.
