# A reopened store skipped the bookmarks

**Found by** a model tester (records).

**Scripts** `reopened_store_skips_bookmarks`.

**Symptom** After a disk error, a running coordinator reopened a restored or older directory, signed a confirmed ID again and
served an erased result. Its next bookmark replaced the evidence.

**Cause** Only a new PostgreSQL server made the gate check again. The other stores kept the trait's default, a constant.

**Fix** Every store must now report a generation, without a default, and the gate checks each one
([store-generations](../../store-generations.md)). Comparing commit numbers in the writer was rejected: it would be a second mechanism,
for one store.

**Cost** A few reads for each reopen.

**Tests** `every_generation_must_pass_the_bookmarks_that_the_children_have_forgotten` and
`result_of_an_unchecked_generation_is_discarded`, and each script's scenario.
