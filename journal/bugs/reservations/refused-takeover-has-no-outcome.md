# A takeover that a holder refused for good had no outcome

**Found by** a model, as the cost of [an earlier fix](silence-at-takeover-loses-reservation.md).

**Scripts** None; the simulator shows it.

**Symptom** A coordinator stopped after its claim, and a holder then refused the session or stayed silent. Every repeat answered `outcome_unknown`, a release answered `consumed` and did nothing,
and the unused parts kept their quota until their holders restarted.

**Cause** A takeover's verdict is not recorded, because that would destroy a signature that the holder may yet allow. A coordinator cannot tell a freeze of one minute from a permanent one,
so only the client can decide to give up, and it had no call for that.

**Fix** A release that finds the nonce claimed and its session unrecorded stores `released/ID` before it answers `consumed`. A takeover's verdict then fails the session, after winning the key of the
next claim, and that cancels the parts. A takeover whose holders are ready still signs, so a client that releases and then repeats, as the manual has always advised, loses no signature to the release alone.

Rejected: a release that cancels the parts itself, which would destroy the kept replies and could not record the session, whose request it lacks; and a timeout, after which a long freeze would lose the reservation.

**Cost** Such a release needs one more read and a write, and answers `outcome_unknown` if the store rejects that. A blocked takeover makes one more read.

**Tests** `blocked_takeover_of_a_released_nonce_fails_and_frees_the_quota` and `takeover_of_a_released_nonce_signs_if_its_holders_can`. The simulator's checker accepts this failure only after such a release.
