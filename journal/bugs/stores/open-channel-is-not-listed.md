# `store channels` omitted an open channel

**Found by** a model, by reading.

**Symptom** A channel had once released a nonce, for example that of an aborted splice's input, and its node crashed between a commitment and the next reservation. The list omitted it, so its tree looked ready to retire.

**Cause** The latest release counted as the channel's removal, even if a session had consumed a later nonce.

**Fix** Consumptions are ordered with releases and losses. Only a release that is the latest of all hides a channel.

**Test** `owners_sign_replace_a_member_and_retire_the_old_tree`
