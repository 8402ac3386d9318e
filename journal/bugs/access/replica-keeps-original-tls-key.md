# A new replica kept the original's TLS key

**Found by** a model tester (operator's tools; earlier reports).

**Scripts** `replica_keeps_original_tls_key`.

**Symptom** After the replica's certificate was revoked, a leftover file in its directory still acted as the first replica.

**Cause** `backup replicate` wrote the original's key, and `certificate install` kept every superseded key without saying so.

**Fix** `backup replicate` generates a key and a signing request, and writes neither the original's key nor its certificate.
`certificate install` deletes a superseded key and prints its pin, which also covers copied groups and coordinators. Printing the
kept file's name would have left the unsafe default.

**Cost** A replica cannot start before it has its own certificate. A rotation cannot be undone without a backup.

**Tests** `deployment_guide::owners_sign_rotate_and_add_a_tree_and_a_replica`,
`certificates::rotation_neither_reuses_a_pending_key_nor_keeps_the_previous_one`.
