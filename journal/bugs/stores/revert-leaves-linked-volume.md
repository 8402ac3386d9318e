# `store revert` restores outside the volume if the store's link leads to its root

**Found by** a model tester.

**Symptom** `store` is a link to `/mnt/volume`, as the error for a mount point advises. `store revert` succeeds, and the store is then `/mnt/store.XXXXXXXX`, on the file system of `/mnt`.
That may be small or unencrypted, and in a container it is lost with the container.

**Cause** `create_beside_target` took the target's parent for the volume.

**Fix** It resolves every link. If the target is a mount point, it restores beside the link and warns, as for a lost volume.

**Rejected** A directory within the volume's root. That root becomes `store.lost`, so its removal would delete the new store.

**Cost** The node's own disk must hold the store until `store move` returns it. The directory of an unmounted volume is not recognized as a mount point.

**Tests** `test_revert_leaves_linked_volume`.
