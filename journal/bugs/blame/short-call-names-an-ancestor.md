# A short call behind stalled attempts names an ancestor of the late leaf

**Found by** the simulator, in seed 8237 of commit 686ee2d.

**Scripts** `removed_address_hides_late_leaf`, for the removed link. The rest has not been tried with real processes.

**Symptom** A leaf stalls while its group still supplies nonces. A call with a timeout of 655 ms answers `outcome_unknown` with `g0: late`, and not `g0/s3`.
The path is a prefix of the right one, and nothing is recorded.

**Cause** Attempts of calls with longer timeouts fill the group's window, so the short call starts no round. Its path must come from another round's report, and none
has ended yet. No probe runs, because the pool is not empty. Calls get the whole path once the first stalled attempt has expired.

**Fix** The second of these options:

- A probe for a full window. A group can answer it from its pools, so it does not show a leaf that is late to sign.
- **A trace of the oldest stalled attempt,** as for reserved nonces. A full window is also the normal state under overload, so the trigger is a gap in the child's
  deliveries instead. That also covers a short repeat behind its own session's attempt. Signers and groups now answer a trace for any signing request.
- Admitting the short call beyond the window, which is what the window must prevent.

A first version traced every such gap, and so also a signer whose batches are slow under overload. Over eight simulated seeds at ten times a capacity of 50/s, it signed 42 to
52/s, against 38 to 52/s without traces. Each trace costs the overloaded leaf a sealed report, and its answer waited behind that leaf's queue. Requiring any call
that ends before the attempt still traced for the old waiters of an overload. A trace now needs a session with a shorter timeout, so equal timeouts cause none.

A trace's path counts only if it is longer than the known one. It ends no outage: unlike a round, a trace has no verdict for a silent leaf.

A [removed link](../reservations/removed-link-keeps-pooled-quota.md) sent nothing, and a reserved nonce's trace went to the sibling that had taken its index. Repeats then named
the group (`removed_address_hides_late_leaf`). That link now carries traces.

**Cost** At most five traces per second and stalled child, and one entry in a set per signing request. A child of 21bc6881 answers a trace only for a reserved
nonce, so the path ends there.

**Tests** `short_session_behind_stalled_attempts_names_the_leaf`, `short_repeat_of_a_stalled_session_names_the_leaf` and
`repeats_name_the_late_leaf_below_a_removed_address`.
