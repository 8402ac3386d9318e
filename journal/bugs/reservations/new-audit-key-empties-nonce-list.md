# After a new audit key, `ListNonces` omits every earlier reservation

**Found by** a model tester.

**Symptom** After the runbook's change of the audit key, 20 of 20 shared reservations answer `live`, but `ListNonces` returns one complete, empty page. So an operator cannot list them to
release them, or to find those at risk.

**Cause** The list comes from the holders' labels, whose key derives from the audit key (`reservation/labels.rs`). `finish_page` in `reservation/listing.rs` drops a label that does not open, as that of another store.

**Fix** **Open.** Derive the labels' key from a secret that the store keeps, or keep the earlier keys as `record.keys` does. Otherwise end the reservations of an earlier audit key, so that they answer `lost`.

**Tests** The scenario new_audit_key_empties_nonce_list is expected to fail.
