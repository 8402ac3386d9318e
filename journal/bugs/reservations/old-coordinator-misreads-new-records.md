# An old coordinator misread two new nonce records

**Found by** a model tester (reserved nonces, mixed releases).

**Scripts** old_coordinator_misreads_new_records

**Symptom** A coordinator of 8f30687 answered `invalid_request: unknown tree ""` for an ID that an upgraded peer had released without a
reservation. It also recorded a culprit with the single name `outer/inner/d`.

**Cause** Both records gave an existing field a new meaning, and were written while a peer knew only the old one.

**Fix** A coordinator's status has a marker entry, which 8f30687 takes for a replica with no missed ticks. While a status of the last 10 s lacks it,
a loss records only the top node's child, and the release of an unknown ID records and cancels nothing.
Rejected: recording that release as a consumption, which an old peer does not read before it confirms a reservation; cancelling without
a record, which destroys a racing reservation; and a second record for the path, which costs a write and a read for good.

[A later fix](restarted-old-coordinator-misreads-release.md) gave the path a second record after all.

**Cost** Six bytes per status. While releases are mixed, a nonce that a crashed coordinator never recorded keeps its quota until the release is
repeated or its signers restart, which the upgrade's next step does. A coordinator of 8f30687 that was stopped or unreachable when such a release
was written still misreads it, as it does after a downgrade.

**Tests** The scenario, and `only_a_recent_status_without_the_marker_is_from_an_old_peer`.
