# A restored machine repeats TLS record nonces

**Found by** a model, while fixing [the same fault of a restored process](memory-snapshot-lifts-freeze.md) (area access).

**Scripts** `restored_machine_repeats_record_nonces`.

**Symptom** A signer is restored with its process ID, clock and TCP connections. It sends a record under a sequence number that its original has used,
which the parent's TLS library reports as a bad MAC. A preloaded library stands in for the hypervisor.

**Cause** The snapshot guard needs another process or a pause of over 60 s, and TLS derives a record's nonce from its sequence number alone.

**Fix** [Fixed between nestsig's own programs](../../record-nonces.md). Otherwise open, and impossible with TLS 1.3's standard suites unless the hypervisor reports the restore. At the snapshot, a process has an open link with the next sequence
number `n`. In one execution it simply continues, and must send its next reply or heartbeat as record `n`. In another it does so, is restored, and must
send nothing as record `n`. Its memory, disk, clocks and process ID are equal in both, and the network chooses its further inputs, so it acts alike. With an
advanced clock, a pause of the same length is the first execution, whose [reserved nonces need that link](clock-step-loses-reserved-nonces.md).

| Option | Why it fails |
|---|---|
| A key update | The next key is derived from the current one, so both copies get the same, and the update is itself record `n`. |
| A challenge to the peer before each write | The challenge is record `n`. On a second connection, the snapshot can still follow the answer. |
| Reading first, to see the peer's reset | The network can withhold it. |
| A new handshake after each pause | It needs evidence of the pause, and a child keeps its replies per link. |
| ChaCha20-Poly1305 | A repeated nonce then exposes the key of one record instead of the link's, but is still repeated. |
| Random or misuse-resistant nonces | They work if the kernel reseeds, but TLS 1.3 has neither, and devices and approvers speak only that. |
| The hypervisor's generation ID, read before each record | It separates the executions. No hypervisor was available to build it against, and the scenario has none. |

**Tests** The scenario, which is expected to fail.
