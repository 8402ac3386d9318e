# A coordinator forgot bookmarks when its server changed

**Found by** a model tester (durability).

**Scripts** `own_position_hides_older_bookmark`.

**Symptom** A lagging standby was promoted while the children were paused, and signed a confirmed ID again even after they had
resumed.

**Cause** The gate kept only the times of checked bookmarks, and relied on the children to return them. Its own next position then
hid the earlier one.

**Fix** The gate keeps each issuer's latest bookmark, and checks it against every generation unless its own bookmark implies it
([store-generations](../../store-generations.md)).

**Cost** A few words of memory per issuer.

**Tests** `every_generation_must_pass_the_bookmarks_that_the_children_have_forgotten`, and each script's scenario.
