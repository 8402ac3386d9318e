# Links that tolerate a repeated record nonce

**Problem.** A machine that is restored with its clocks and connections sends TLS records under sequence numbers that its original has used. Under AES-GCM, two such records give
their XOR and the link's authentication key. [The first entry](bugs/access/restored-machine-repeats-record-nonces.md) called this impossible to fix. It assumed that a misuse-resistant mode
needs fresh randomness, which is wrong: AES-GCM-SIV derives its key stream from the plaintext.

| Option | Result |
|---|---|
| Seal each frame with AES-GCM-SIV under an exported key, inside TLS | Two encryptions, a new link version, and nothing for Raft's gRPC links or the client library. Not built. |
| **A private TLS 1.3 cipher suite with AES-128-GCM-SIV** | Chosen. One encryption on every connection between our own programs. TLS's own negotiation serves earlier releases and devices, and its transcript prevents a downgrade. |
| The same with `aws-lc-rs`, whose GCM-SIV is assembly | It would add CMake and a second C library to the signer. Not measured. |

One encryption on a shared x86-64 core with VAES, best of five loops:

| Record bytes | 64 | 512 | 2,048 | 16,384 |
|---|---|---|---|---|
| `aes-gcm-siv` 0.12, ns | 443 | 566 | 1,089 | 5,759 |
| ring's AES-GCM, ns | 77 | 128 | 301 | 1,925 |

So each end pays about 0.37 µs more per record, mostly for the derivation of that record's keys, and 0.21 ns more per byte.

**Other connections** now close after a pause of 5 s instead of 60 s, since nothing else protects them. An undetectable restore still repeats their nonces, as that entry proves.

That costs a promise: a request on such a connection is no longer answered after a pause of 5 to 60 s, and its client repeats it. `test_shutdown_after_pause_drops_answers` required that
answer, so it now causes its reload with a step of the system time.

**Tests.** `test_own_links_need_unique_record_nonces`, and `test_resumed_process_repeats_record_nonces[0]`, which was an expected failure.
