# A changed address lost the attempts that were sent to the old one

**Found by** a model tester (core).

**Scripts** changed_address_loses_sent_attempts

**Symptom** A coordinator or group was reloaded with another address of the same running replica, while an attempt with a reserved nonce was unanswered.
The session was recorded as `nonce_lost` with that healthy child as culprit, although the old address still worked.

**Cause** The reload closed the old link at once. That failed its rounds, and a reserved nonce allows no second attempt.

**Fix** The link stays open until no signing round with a reserved nonce waits for it, also if the whole child was removed. In that state it delivers only partial
signatures and failures. For everything else it counts as closed: its pooled nonces are withdrawn, its other rounds are retried at once, and it gets no request,
bookmark or heartbeat. If it closes, its attempts fail and it is not dialed again. An address that is added again gets a new link. A group sends its
traces to the process's new address, so a stalled leaf is still named. Revocation is unchanged, since the transport closes those links itself.

Two options were not built. Treating the link as `draining` needs an exception wherever a connected replica gets signing requests or bookmarks.
Taking the claim over after a closed link helps only at the top level, and only with children that keep their replies.

**Cost** If the old address is dead but its link has not closed yet, the loss is reported when keepalives close it or the attempt expires, and no longer at the reload.

**Tests** The scenario, also with a revocation, and the simulator's `removed_addresses`.
