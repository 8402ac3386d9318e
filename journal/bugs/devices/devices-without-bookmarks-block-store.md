# Devices without bookmarks blocked the store

**Found by** a model tester (the stores' fixes).

**Scripts** `devices_without_bookmarks_block_store`.

**Symptom** With only such devices running and one child down, a restarted coordinator served nothing.

**Cause** The first version of the wait for a child counted only replicas that keep bookmarks.

**Fix** Any replica's answer counts after 1 s.

**Cost** Such a device can end the wait while the replicas with the evidence are unreachable.

**Tests** The script's scenario.
