# A delayed erasure erases a later session

**Found by** a model, while fixing [an answered erasure's late copy](answered-erasure-erases-later-session.md) (area clients).

**Scripts** `delayed_erasure_erases_later_session`.

**Symptom** The network holds an erasure until its caller times out. The repeat answers `not_found`, and the ID is then signed. The first copy
arrives, and the confirmed session answers `erased`.

**Cause** An erasure's `not_found` records nothing, so the repeat does not decide the earlier copy, although repeating is how a client resolves an
unknown outcome.

**Fix** An erasure that finds no record inserts one with the new outcome `ErasedUnused`, and only then answers `not_found`. Lookups still answer
`not_found`, and signing is a `conflict`. The checkers of the simulator and of the fault harness know that record.

A coordinator cannot tell these executions apart, since the released call has only an ID and a timeout:

1. An erasure is sent on connection A and delayed. One on connection B answers `not_found`, the ID is signed, and the first arrives. It must have no effect.
2. Connection A is idle. An erasure on B answers `not_found`, the ID is signed, and the client then sends an erasure on A. It must erase the session.

So every fix refuses the signing or the last erasure of the second execution, which has no fault.

| Design | Result |
|---|---|
| An erasure without a session occupies the ID, as a release does | **Chosen,** after it was first rejected because the ID answers `conflict` for good. A program that signs after such an erasure now gets an error at once, instead of rarely losing a confirmed signature. |
| The call names the record that the client has read | Not built. It needs a new field, the permission `get-session` and a fifth call per channel update, and protects no existing HTTP client. |
| A `not_found` marks the ID, and its later erasure counts only on a connection that was opened after the coordinator saw the record | Not built. It is sound, and costs such a client one `outcome_unknown`. It needs a new type of record, a write for each `not_found`, and a way to end one client's connection and streams. A fault in it would keep a revoked signature readable. |

**Cost** One write for the first erasure of an unused ID. On a full store that erasure answers `outcome_unknown`.

**Tests** `stored_facts.rs` in the simulator. This scenario and `answered_erasure_erases_later_session` keep their faults, and expect the `conflict`.
