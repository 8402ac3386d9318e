# The first record after a restart passes as covered

**Found by** a model tester (area records), and independently by a model.

**Scripts** `first_record_after_restart_passes_as_covered`.

**Symptom** An embedded store is reopened, and its next record is the last write before the disk fills. A restarted coordinator returns it, and a copy that
lacks only this record signs the ID for another message.

**Cause** The [first fix](full-primary-answers-without-bookmark.md) ordered records and positions by the addresses of values. An address grows by the value's
length, but an open continues one after the last value's start, which is below the previous position.

**Fix** Lists of each commit's keys, numbered by the store's persistent change counter, replace the addresses. Keeping addresses monotonic would have left out
tombstones and short values.

**Cost** That of the lists, in the same file.

**Tests** The scenario, and `position_covers_no_later_write_of_any_kind_also_after_a_reopen`.
