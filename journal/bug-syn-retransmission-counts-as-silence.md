# TCP's retransmission delay counts as silence

**Found by** a model, while fixing `redial_backoff_blames_recovered_node` (area blame).

**Scripts** `syn_retransmission_counts_as_silence`.

**Symptom** A session with a timeout of 500 ms starts after a partition that dropped packets. It is recorded as `failed`, with
`timeout` for the reachable signer.

**Cause** The pending dial waits for TCP to retransmit its SYN, and that time counts as the child's silence.

**Fix** Open. The dialer's own backoff no longer counts as silence. Excluding the kernel's was not attempted.

**Tests** `tests/scenarios/blame/test_syn_retransmission_counts_as_silence.py` is expected to fail.
