# A reconnection released live nonces, and kept cordoned ones

**Found by** a model tester.

**Symptom** `reestablish` released every nonce of a channel during a pause of 3 s, and up to 5,985 of 10,000 in a burst. `store channels` then omitted the
channel. A nonce on a cordoned replica was never moved.

**Cause** Every state but `live` counted as a loss, `at_risk` was ignored, and a burst's queries timed out in the coordinator's queue.

**Fix** `refresh.rs` repeats the query after `unknown`. If the holder is cordoned, is silent at the third such answer, or the state is unknown ten times in a
row, it reserves a successor, queries both, and announces the healthier one. Only a cordoned or ended nonce is released. A reconnection leaves spend nonces
alone. At most 256 queries run at once.

**Rejected** Failing for as long as the state is unknown blocks a channel whose holder never returns, although the tree signs. A first version took a successor
at the first silent answer or at the retry timeout, and replaced 33 of 10,000 live nonces on an overloaded machine.

**Cost** A nonce whose holder was silent can hold a second reservation until the next commitment. A peer that replays a signature for a lost nonce costs one
more reconnection before the channel fails.

**Tests** `test_reestablish_during_pause_discards_live_nonces`, `test_reestablish_during_group_restart_fails_channel`,
`test_mass_reconnection_releases_live_nonces`, `test_reconnection_keeps_cordoned_nonce`, `test_failed_reconnection_hides_open_channel`
