# The audit log said `signed` for a withheld signature

**Found by** a model tester (operator's tools).

**Scripts** `audit_line_for_withheld_signature`.

**Symptom** After freezes under load, attempts had a `signed` line and no signature.

**Cause** The line was queued when the signature was computed, and a later refusal wrote none.

**Fix** The line is created only when its write starts. If a restriction arrives during that write, a `refused` line for the
attempt follows, which no backlog drops. Rejected: releasing whatever is being written, because a blocked disk would then release
signatures long after a freeze.

**Cost** A reader must take an attempt's last line. The line precedes the release, so a crash between them leaves a line without a
signature, never the reverse.

**Tests** `audit_log::last_entry_of_a_withheld_signature_is_a_refusal` in nestsig-node.
