# An expired bookmark blocked a full member's lookups

**Found by** a model tester, durability.

**Scripts**: `expired_bookmark_blocks_full_member`.

**Symptom**: Once a signer returned a bookmark whose position had expired, a member with a full disk answered no lookup.

**Cause**: The check of such a bookmark scans keys, which only a ready member did.

**Fix**: A member that serves reads without being ready scans the most current disk of a quorum.

Rejected: its own disk, which may be older than the position and would make the store look like an older copy; the leader, since
there is none when all disks are full.

**Cost**: One new request, which earlier releases refuse.

**Tests**: `full_member_scans_the_keys_of_a_current_disk`.
