# With only devices, an answer waits for no bookmark

**Found by** a model, while fixing the related bug (area records).

**Scripts** `devices_alone_confirm_failover_answer`.

**Symptom** With `failover_is_fenced`, a coordinator has reached only devices without bookmarks since its start, while another child,
which keeps them, is down. After a failover, a coordinator without its `bookmark_file` accepts the lagging standby, and signs a
confirmed ID for another message.

**Cause** An answer waits for a confirmation only after a replica has announced to this process that it keeps bookmarks.

**Fix** With `failover_is_fenced`, the store records whether any child keeps bookmarks. A coordinator that has heard only devices
serves nothing while that record says so. It is cleared once every configured replica has announced otherwise, so a deployment of
devices alone keeps signing. The other stores lose no record without a second fault, and rely on `bookmark_file` meanwhile.

**Cost** Such a coordinator does not start while all children with bookmarks are down. After the last one is replaced by a device,
every replica must connect once.

**Tests** The script's scenario, and `devices_without_bookmarks_block_store`.
