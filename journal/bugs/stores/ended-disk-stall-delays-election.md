# A disk stall delayed the election after it had ended

**Found by** a model tester (stores), in the fix for [slow syncs](slow-syncs-prevent-election.md).

**Scripts:** ended_disk_stall_delays_election.

**Symptom.** Both followers' disks stalled once while the leader stopped. The store then had no leader for four times the stall: 8.5 s after 2 s, and 32 s after 8 s.

**Cause.** A member delays its next campaign in proportion to its last vote's sync, and took one stall for the speed of its disk.

**Fix.** It uses the shorter of its last two vote syncs. An upper bound on the delay was rejected, since slower disks would again elect nobody.

**Cost.** Disks that have just become slow may need one more term.

**Tests.** The scenario. `leader_is_elected_with_slow_syncs` is unchanged.
