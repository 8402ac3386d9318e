# A stopped member hid a lost reservation

**Found by** a model tester.

**Scripts** stopped_member_hides_lost_reservation

**Symptom** With one of three members down, a lost reservation stayed `unknown` after the other two had restarted, and its session had no outcome.

**Cause** Beside a silent peer, a loss counted only if this process had met the issuer. That history is in memory, and has 16 entries per address.

**Fix** The record keeps fingerprints of the issuer's address and installation. A replica that matches either is the issuer's successor, as one in the history is.

**Rejected** New fields in the record, which coordinators of ceed05a4 could not read during an upgrade. The fingerprints use the upper 28 bits of the replica index, which is only a hint.

**Cost** An unrelated replica matches with a probability of 1 in 8,192. That matters only if the issuer's address is known to no coordinator but the silent one. Reservations of ceed05a4 have no fingerprints.

**Tests** The scenario, the tests of `issuer_hint.rs`, and `silent_peer_or_one_without_tags_is_no_evidence_about_an_issuer_that_was_never_met`.
