# `wait_for_lost_nonces(timeout_s=0)` does not return a known loss

**Found by** a model tester, area clients.

**Symptom** A Python node polls `ChannelSigner.wait_for_lost_nonces` with `timeout_s=0`. Seconds after a signer's restart, 20 of 20 nodes
got an empty list in three polls. The report is delayed until a poll wins a race, and is not dropped.

**Cause** `take_lost_channels` returns only what a wait's task has moved there, and a zero timeout cancels that task before the I/O thread
runs it. `NonceWatcher` had the same bug.

**Fix** The caller's thread takes the known losses, with the Rust crate's new `take_lost_channels`.

**Test** `test_zero_timeout_hides_lost_channels`
