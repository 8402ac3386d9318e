# A verdict hid the conflict of a used nonce

**Found by** a model tester (claims).

**Scripts** verdict_hides_conflict_of_used_nonce

**Symptom** A session with a used or released nonce was recorded as `failed`.

**Cause** A verdict was recorded without reading the nonce's consumption.

**Fix** A session that ends without a claim reads the consumption first.

**Cost** One read per such failure.

**Tests** `used_nonce_is_a_conflict_while_its_holder_is_silent`. The scenario's set-up had a session claim its nonce while the holder was
paused, which no longer happens. It now consumes that nonce before the pause, and expects the same answers.
A second model found that this first adaptation also passed on `8f30687`, because it had dropped the session whose expiry yields the verdict. That session is back.
