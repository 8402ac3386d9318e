# The table of bindings trusted foreign chains and keys, and old members outranked new ones

**Found by** a model reader, before any release had the table. [Testing the table](../../testing-the-table.md#findings) describes each case.

**Symptom** A caller of the core got two signatures under one nonce, with another source's chain or another key's table. A replica
restored from a snapshot older than a restart of all three ended every reservation.

**Cause** Incarnation IDs were unique only within a source. A signature did not name its key. Members' counters started at 1.

**Fix** Incarnation IDs come from one counter per process. The table compares the signature's key with its own. Counters start at the Unix time.

**Tests** `misuse.rs` and `snapshot_from_an_earlier_table_outranks_no_peer` in `nestsig-signer-core`.
