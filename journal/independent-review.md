# Review of the fail-closed fixes and the new fan-out

A model that wrote none of the code read the changes since `972cbe9` to the record store, the owners' commands, the signer's bounds,
the batch checks and the fan-out. It is no substitute for a cryptographer's audit. It ran tests only to confirm its findings.

## Confirmed and fixed

| Finding | Evidence before the fix |
|---|---|
| A disconnected sibling made a wrong partial signature retryable. This was a regression. | Sessions ended as `outcome_unknown`, and no failure was recorded. |
| Each `Notice` copied the pooled nonces of its sender's siblings, so one replica could stall its parent. | One frame of 200,000 notices, with 1,040 pooled nonces, took 4.8 s, and 19 ms afterwards (one run each, test profile). |
| A `bookmark_file` of another length was ignored and partly overwritten. A longer one never became valid, and a wrong path damaged the file there. | The coordinator started on a file of 97 bytes. |
| On a full disk, the client libraries did not send a repeated sign call or a status call. | On a full tmpfs, HTTP returned the record and the CLI `overloaded`. A call now tries each such coordinator once. |

An unverified root point was safe for keys and blame, but could reveal a group. Given a wrong one, a signer signed, while a group with a child that lacks the
capability failed with `invalid_context`. Root points are now [verified like other hints](arithmetic-per-session.md#rejected), a fix that the [second review](#second-review) has read.

## Tests and checkers

| Change | Judgment |
|---|---|
| The simulator accepts a repeated `Nonce` | It compared only the nonce, so another ID or digest passed as a repeat. It now compares the whole record. |
| The capture checker accepts a repeated `Nonce` | As strict: it hashes all fields, and needs one `Repeat` for each copy. |
| The hedging test pauses each replica in turn | Stricter with hedging. Without hedging, one slow run suffices, since only one replica has its turn. |
| The Raft test cuts off the learner | Right for a promoted one, which may lead. For the other case it lost coverage, which is restored. |

`verified` in `sign --json` and the Compose example's writable volumes had no test, and have one now. Two primaries behind one name
have only a unit test of the count, because a test cannot add a name to the resolver. `dev approver` runs only in the benchmarks.
Embedded and replicated stores that `972cbe9` wrote returned all 20 records after an upgrade, one coordinator at a time; only
`9d3e81e` has fixtures. The other faults each have a test that asserts the fixed behaviour; the review read these, and did not plant the bugs again.

## An unused store still needs an acceptance of loss

Replacing a store that never held a session takes `store recover`. Ignoring such a store's bookmarks would spare that step. But a child returns
bookmarks only when a link opens, so two new coordinators on different stores would both sign every ID until then. Voiding them in `store init`
has the same effect if the first coordinator still runs. Collecting them again before the first record would be safe, but resets
every link under a new cluster's first sessions. The step stays.

## Suspected, and refuted

- A group replica without a link to a leaf might get that leaf recorded, since its verdict is withheld only if a sibling has signed a later
  request. In eight simulated runs every session signed, and a test keeps that.
- A child might complete a commit round that was never sent, with too few nonces. A group's aggregation checks their number.
- A parent might pass `G` as the hint where `R` is infinity, to fail a signer's batch. Such a hint is discarded.
- Self-verification's 64-bit weights cover only values that no other party chooses, and depend on the secret key. Hints and children's
  signatures keep 128-bit weights, from a transcript that covers them. libsecp256k1 still computes the secret side, so a faulty `k*G` fails.

## Seen in the code, and not confirmed by a run

- The PostgreSQL verifier takes every certificate in the CA file as a trust anchor. libpq also requires a self-signed root, and applies
  its key usage and path length. Each case needs a key that the operator has put into that file.
- A replica that corrupts its signatures while its sibling is paused, but connected, is named and not recorded.
- `freeze` recognizes the named replica by the file beside its configuration. Two replicas whose configurations share a directory can confirm for each other.
- A timer of `Outstanding` that is already due when the links are flushed waits for the next heartbeat tick, at most 50 ms.

## Second review

Another model, which wrote none of the code either, read root points, the batch weights, the scratch arena, the AVX2 table scan, the coordinator,
the stream transport and blank reports. It is no cryptographer's audit. Only the two findings in the table were confirmed by tests; the rest is reasoning from the code.

| Finding | Evidence before the fix |
|---|---|
| A repeated reservation was answered from a follower's local read, and so was a failed or erased session. After retention had deleted the record, an ID could answer `expired` and then return that record. Nothing was signed. Every record that a local read finds is now read again linearizably. | The replicated retention test failed in the whole suite. `stale_reads.rs` reproduces both cases without timing. |
| The stream transport logged a peer's whole close reason, which gRPC limits to 16 KiB. The log's rate limiter keeps the last text of each of 33 causes. It is now cut at 1,024 bytes. | A reason of 4 MiB became an error text of 21 MB. |

The Python test of a revocation failed in five of five runs. It expected `outcome_unknown`, which needs a call in flight when the connection closes; a call
that reached no coordinator is `overloaded`, as documented. The test now accepts either for the first failing call, and requires that the next one names
the revoked key. Nobody else has checked this change.

No fault was found in the following.

- **Root points.** A root point that replaces a product always yields a claim, also without a hint for `R`, and one without a counterparty is unused.
  The transcript covers all four values of a claim, the base point through its binding value. After a mismatch, the second signature rests on no hint,
  and the witness's digest covers its values.
- **Weights.** A signer's own claims hold whatever the hint is, since it computes `s` from the values that it checks. They add zero, so a wrong hint can
  cancel only against another hint, under 128-bit weights. The weights pass through variable-time code and are not erased. That reveals nothing about
  another batch, whose seed covers other nonces, and hints are sound with public weights.
- **The arena** has no `unsafe` code outside `bumpalo`. The only secrets in it are the Jacobian sums and the products of their `z`, and both are zeroized.
- **The table scan and the recoding.** Of the 16 groups, exactly one leaves an offset below 16, also when the subtraction wraps. Each of the 128 window values gives its odd digit.
- **The coordinator.** Each signature or partial signature in an answer comes from a value that the store returned. A claim is one insertion, and precedes the attempt. A repeat of the claiming
  session may send a second attempt, even for another message; the signers' erasure of the nonce is what stops a second signature.
- **The transport.** Both transports pass the same two authorization checks. Lengths are checked before any allocation, and pongs count against the queue's limit.

Left as they are:

- A group cannot read a child's sealed report, so it forwards those without a limit, while a signer seals only 20 per second for lost nonces. A parent can infer
  a group from that rate, though not from any one record. The security page now says so.
- After a wrong root point, a group's offset term `u + B*v` passes through variable-time code under two values of `B`. A leak would reveal a group, and no key.
- A link that closes between a claim and the sending of its attempt loses the reserved nonce, although no signer has used it.
