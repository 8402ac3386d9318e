# A reload reconnected to the approver

**Found by** a model tester (reloads).

**Scripts** `reload_reconnects_to_approver`.

**Symptom** With a distant approver, the sessions after SIGHUP lost their reserved nonces.

**Cause** Each reload created a new channel, whose handshake counted against the approver's timeout.

**Fix** The channel stays while the approver's name and address do.

**Cost** None.

**Tests** The scenario.
