"""Expected: `store revert` puts the restored store on the store's volume, or else beside its link.

Trigger: the store's path is a link to a volume's root, which the command's own error for a mount
point advises. With `--control` the link leads to a directory within the volume.
"""

import shutil
import subprocess

from support.api import create_uuid7, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import get_config_path, get_store_directory
from support.processes import stop_process
from support.recovery import create_backup


def test_revert_leaves_linked_volume():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        config_path, store = get_config_path(coordinator), get_store_directory(coordinator)
        sign_until_recorded(cluster, create_uuid7())
        stop_process(coordinator)
        backup_path = create_backup(coordinator)
        volume = cluster.cluster_file.parent / "mnt/volume"
        for directory in (volume.parent, volume):
            directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
        shutil.rmtree(store)
        store.symlink_to(volume / "store" if IS_CONTROL else volume)
        output = run_setup_command(
            *("store", "revert", "--config", config_path, "--accept-data-loss"),
            *("--input", backup_path),
        )
        check_promise(
            store.stat().st_dev in (volume.stat().st_dev, store.parent.stat().st_dev),
            f"the store is {store.resolve()}, on a third file system, after {output!r}",
        )
