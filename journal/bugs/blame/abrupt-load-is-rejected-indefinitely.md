# A distant window never grew

**Found by** a model tester, in the area of client histories.

**Scripts** `abrupt_load_is_rejected_indefinitely`.

**Symptom** Over a link of 450 ms, a fifth of 200 sessions/s was rejected for as long as the load lasted.

**Cause** Nonces were requested only for free slots, so each slot took two round trips, which exceeded the window's horizon.

**Fix** For a distant tree, the pool also covers the slots that will be free when its nonces arrive. A wait during a slow start is
no overload. Requesting ahead for near trees too cut the simulated throughput under overload from about 300 to 234/s. My first
test for a slow start took the batches of a saturated coordinator for growth, so it never rejected a call; the overload tests now
require rejections.

**Cost** The first rejections of a real overload wait until the window has stopped growing.

**Tests** `recovery::abrupt_load_on_a_distant_tree_is_soon_signed`, at 450 and 600 ms.
