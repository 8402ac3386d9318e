# A running member accepted a stale majority

**Found by** a model tester (records).

**Scripts** `known_3_running_member_accepts_stale_majority`.

**Symptom** Two members returned from older disks and were refused. The third, which had been outside the quorum, gave a second
signature.

**Cause** A member collected bookmarks only at start-up.

**Fix** A generation starts at each return to the quorum, and when a peer answers again while the member is outside, because a
member with a full disk reads from its peers' disks ([store-generations](../../store-generations.md)).

**Cost** Calls wait for one handshake with each replica after a return, at most 1 s. An ordinary election costs nothing.

**Tests** `restart_of_a_peer_counts_only_outside_the_quorum_and_each_return_counts_once`, and each script's scenario.
