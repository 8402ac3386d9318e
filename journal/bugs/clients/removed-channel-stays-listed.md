# `store channels` kept a removed channel

**Found by** a model tester.

**Symptom** A channel whose nonce was lost stayed `lost` after `remove_channel`, so its tree never looked ready to retire.

**Cause** The list takes a last release for a removal, and a release after a loss leaves no record.

**Fix** If a dropped funding's nonce had already ended, the signer reserves and releases another.

**Rejected** A record of removals needs a new call of the API.

**Cost** Two calls for such a funding. If the tree cannot reserve at that time, the channel stays listed.

**Tests** `test_removed_channel_stays_listed`
