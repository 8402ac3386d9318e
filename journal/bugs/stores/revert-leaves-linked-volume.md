# `store revert` restores outside the volume if the store's link leads to its root

**Found by** a model tester.

**Symptom** `store` is a link to `/mnt/volume`, as the error for a mount point advises. `store revert` succeeds, and the store is then `/mnt/store.XXXXXXXX`, on the file system of `/mnt`.
That may be small or unencrypted, and in a container it is lost with the container.

**Cause** `create_beside_target` takes the target's parent for the volume.

**Fix** **Open.** If the target is a mount point, restore beside the link and warn, as for a lost volume. Print the new store's path.

**Tests** `test_revert_leaves_linked_volume` is expected to fail.
