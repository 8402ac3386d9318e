# A late bookmark missed a failover

**Found by** a model tester (core).

**Scripts** `late_bookmark_misses_failover`.

**Symptom** With `failover_is_fenced`, a coordinator was paused between a position's commit and its bookmark. Its peer accepted the promoted
lagging standby meanwhile. The first then confirmed the session, and the peer signed the ID for another message.

**Cause** A confirmation counted however late it was, but a peer collects only once after a promotion.

**Fix** After the confirmation, the coordinator reads from the same server again. If that still answers, no fenced promotion preceded the
confirmation. The tester also noticed that a reload of all addresses made the coordinator forget that its children keep bookmarks. It now
keeps that knowledge until the new addresses have answered.

**Cost** With `failover_is_fenced`, one more read per store operation.

**Tests** `file_does_not_replace_children_whose_addresses_have_changed`, and the script's scenario.
