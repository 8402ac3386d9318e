# A repeat of "A lost store" skipped the recovery

**Found by** a model tester (operator).

**Scripts** `repeated_lost_store_block_skips_recovery`.

**Symptom** If the bookmark file was lost and the children were unreachable during the block, every repeat left the store refused.

**Cause** `store recover` can void only the bookmarks that it finds, but the block deleted its marker as soon as that command had run.

**Fix** The marker stays until the coordinator is ready, and a repeat stops the coordinator before it recovers again.

**Cost** None.

**Tests** The scenario.
