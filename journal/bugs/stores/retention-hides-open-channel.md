# `store channels` omits an open channel whose loss has expired

**Found by** a model tester.

**Symptom** The channel's tree looks ready to retire.

**Cause** The list infers a channel from its reservations, and retention deletes the last one.

**Open** No fix was tried. Retention could keep a channel's last loss.

**Test** `test_channel_list_omits_open_channel`, an expected failure
