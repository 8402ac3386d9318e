# A deployment in another schema counted as a peer

**Found by** a model tester, in the area of PostgreSQL.

**Scripts** `other_schema_prevents_blame`.

**Symptom** No failure was recorded, because the other deployment's coordinator disagreed.

**Cause** Tables belong to a schema, but notifications to the database.

**Fix** A sender's ID contains its schema's OID. A channel per schema was rejected, because old and new coordinators would not
hear each other during an upgrade.

**Cost** A sender's ID has 24 random bits instead of 64. An older coordinator in another schema still counts as a peer.

**Tests** The unit test in `postgres/notifications.rs`.
