# A resumed coordinator hid its own later bookmark

**Found by** a model, by reading (area records).

**Scripts** None. A gate with a store in memory shows it.

**Symptom** A coordinator that resumes from a memory snapshot writes a position before its links reopen. It then ignores the bookmark
that the children hold from its first life, and keeps serving the older store.

**Cause** Only each issuer's latest bookmark was checked, and the new position had the later time.

**Fix** Every returned bookmark of the process's own issuer is checked. Since [answers wait for a child](../../store-answer-after-bookmark.md), the resumed
process answers no write on its dead links either, unless all children stay silent. It still serves lookups until the links reopen:
it cannot notice the resumption without a round trip for each one.

**Cost** One read when a link opens.

**Tests** `own_bookmark_that_a_resumed_process_has_overtaken_refuses_its_store`.
