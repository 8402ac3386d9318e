# TCP's retransmission delay counts as silence

**Found by** a model, while fixing `redial_backoff_blames_recovered_node` (area blame).

**Scripts** `syn_retransmission_counts_as_silence`.

**Symptom** A session with a timeout of 500 ms starts after a partition that dropped packets. It is recorded as `failed`, with
`timeout` for the reachable signer.

**Cause** The pending dial waits for TCP to retransmit its SYN, and that time counts as the child's silence.

**Fix** While a request needs the link, the dialer starts a further TCP connection every 50 ms beside the pending one, and takes the first that opens.
Replacing the pending one was rejected, because no connection over a longer round trip would open. Not counting the time between SYNs
was rejected, because a partitioned child would then take 10 s to become silent.

**Cost** Up to 20 sockets per needed and unreachable address, and 512 per process. Beyond that limit, a dial waits for the kernel.

**Tests** The scenario, and `connection_tells_whether_an_earlier_one_has_failed` in the runtime.
